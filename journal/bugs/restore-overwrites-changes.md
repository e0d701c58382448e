# A whole restore overwrote the new cluster's lines of `sys.changes`

**Found by** the operator's tester (a model). An admin that was made on a standby stayed, and no line mentioned it. 0.6.0 has this too.

**Cause.** Each cluster numbers its lines from 1, and the backup's were stored under their own numbers.

**Fix.** They follow the cluster's own. A resumed restore adds only those that are missing.

**Test.** `StandbyRestoreTest.aStandbyKeepsItsOwnChanges…`.

**Cost.** The backup's lines can get higher numbers. If both together pass 10,000, that excess is never trimmed.
