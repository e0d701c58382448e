# Restored rows outlived their retention

**Found by** the second record tester (a model), in the fix for [wrong clocks](wrong-clock-expires-a-table.md). No release had it.

**How it showed.** A backup of 0.6.0 was restored into a cluster that had once been restarted. Rows of 30 days stayed under a retention of 7, even after `CONFIRM TIME`.

**Cause.** Such a backup has no count of the time, so the new cluster kept its own, by which no row had come before its restart.
A second cause lay in [another fix](confirm-time-expires-fresh-rows.md): the leader took the time since any backup for a jump that it had watched.

**Fix.** A restore drops the cluster's own stops, and makes its nodes forget that they watched.

**Tests.** `TimeCounterTest.theTimeSinceABackupCountsAsAStop`. `CountedTimeTest.aStopOfAnEmptyCluster…` covers only the count; the restore itself was checked by the tester's case.

**Cost.** If the leader changes during a restore, its rows can expire late by the backup's age.
