# `expired_rows` and `forgotten_rows` left out spent keys after a restore

**Found by** a review (by a model).

**How it showed.** A table with 100 of each had 0 of each after its restore.

**Cause.** A backup lowers the floor's count to the rows that it has, so that the restored totals add up, and kept no note of the difference.

**Fix.** The cut's properties keep the difference, and `sys.tables` adds it to both columns. It costs nothing.

**Test.** `BackupGuardsTest.keysThatWereSpent…`.
