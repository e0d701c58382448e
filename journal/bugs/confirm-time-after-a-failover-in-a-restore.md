# CONFIRM TIME did nothing after a change of leader during a restore

**Found by** the tester of the operator's tools (a model).

**How it showed.** Restored rows outlived their retention by the backup's age, although an admin had confirmed the time.

**Cause.** A follower took it that the cluster had run since any count of time that it saw, also the backup's. As the leader it then booked the time since
as a jump of the clocks, which never counts, and not as a stop.

**Fix.** A follower concludes that only from a count that was made after the last restore. It costs nothing.

**Test.** `TimeCounterTest.itDoesForANodeThatFollowedDuringTheRestore`.
