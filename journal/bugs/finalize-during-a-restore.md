# `FINALIZE` during a restore took old rows for new

**Found by** a tester of the operator's tools (a model).

**How it showed.** A standby at level 2 was finalized while it took a backup of 0.6.0. A Parquet file with a time of day in its key was then loaded again, and its row counted twice.

**Cause.** `FINALIZE` keeps [which rows are old](../old-tables.md) for good. It goes by the restore's gap, which only the restore's last entry writes. Copies of tables that arrived after it were not put in doubt either.

**Fix.** From level 4, `FINALIZE` keeps no record while a restore runs. The restore's last entry does, unless the backup has brought its own. Entries at level 3 have the effect that they had.

**Not chosen.** Refusing `FINALIZE` meanwhile: an interrupted restore would hold the upgrade up. Adding the record from the command before its last entry: `FINALIZE` could come between the two.

**Test.** `FinalizedRestoreTest`, with `FINALIZE` after each entry.
