# Open: full disks raise no alarm

**Found by** the testers of full disks (models).

**How it showed.** No node takes rows, and `sys.coverage.alarms` is empty. Only the nodes' state and their logs say so.

**Cause.** `Health` does not look at whether members are writable.

**No fix was tried.** The flag is also off while a started node fetches rows that it lacks, which needs no operator.

**Test.** `FullDisksTest.anAlarmSaysThatNoRowsAreTaken`, as a known bug.
