# After `restore --table`, `latest` showed a version that had been amended

**Found by** a reading of the manual (by a model), which warned of it.

**How it showed.** The folder had version 1 of a trade. Version 2 came, was closed and expired before the next run. The restored table gave version 1 as the latest.

**Cause.** `--table` restores expired rows too, and nothing recorded that the folder lacks later keys.

**Fix.** A run records in its cut how many rows the folder lacks, and below which number (`UnsavedKeys`). The restored table refuses `latest` until its floor has passed the rows from before that. All rows are still restored, and a whole restore is not affected.

**Cost.** A folder of 0.6.0 gets the record with its next run. Keeping spent keys until a backup has them was dropped, since one abandoned folder would keep them for ever.

**Test.** `BackupGuardsTest.noVersionShowsAsTheLatest…`.
