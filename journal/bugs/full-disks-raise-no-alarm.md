# Full disks raised no alarm

**Found by** the testers of full disks (models).

**How it showed.** No node takes rows, and `sys.coverage.alarms` is empty. Only the nodes' state and their logs say so.

**Cause.** `Health` does not look at whether members are writable.

**Fix.** Each node tells the ledger what it has no room for, and `Health` makes an alarm of that. `writable` would not do, since it is also off while a started node fetches rows. It needs level 2.

**Test.** `FullDisksTest.anAlarmSaysThatNoRowsAreTaken`.
