# A backup lacked rows and keys that were there when it began

**Found by** a reading of the manual (by a model), which warned of it.

**How it showed.** 100 rows were closed and expired while a slow backup ran. It ended with a warning, and had neither the rows nor their keys.

**Cause.** Rows were freed 20 s after the floor passed them, whoever still read them. The backup then took a later cut.

**Fix.** An admin's backup tells the cluster each second at which watermark it reads (`RowHold`). That starts anew the grace of what has expired since. A backup that dies so holds nothing for more than 20 s, and one that hangs for a day.
Other roles' backups hold nothing, since they may not decide how long rows stay.

**Cost.** One more connection, and an entry each second once a floor has risen during the run.

**Test.** `BackupGuardsTest.rowsThatExpireWhileABackupRuns…`.
