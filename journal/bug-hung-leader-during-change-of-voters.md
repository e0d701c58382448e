# A leader whose disk hung during a change of voters never left

**Found by** the history tester (a model), in 0.4.0 too.

**How it showed.** The leader's file system was frozen just after a drain or a join began. No row was acknowledged until the thaw. So it was if only the disk of its secrets folder had hung, at any time before.

**Causes.** `Steward` looked at the disk only between changes, and the change waited for that disk. And the leader wrote its voter record on the loop that also takes all entries.

**Fix.** A leader that holds up an entry during a change steps down. It writes the record on a thread of its own, and begins the change afterwards.

**A first attempt** only stepped down. That passed the tester's script, in which the frozen node cannot record a new term. In the test only the log hangs, so the same node won the next election and
never became ready. Now it does not stand until its disk has that entry.

**Tests.** `VoterChangeTest.aLeaderWhoseDiskHangsDuringAChangeStepsDown` and `aLeaderWhoseVoterRecordHangsGoesOnCommitting`.

**Cost.** One slow sync of the leader during a change now costs an election. While the leader's record cannot be written, rows flow and the voters stay as they are.
