# A fault test failed while it copied a paused node's folder

**Found by** the full check.

**How it showed.** `UpgradePromiseCheckTest` stopped with `NoSuchFileException` for a log of a running node, just before its next fault. It had found no lost row and no wrong answer.

**Cause,** by reading, since the report has no stack. Only `Rig.backUp` opens a running node's logs. It listed and copied them as soon as `kill -STOP` had returned, but a thread that is deleting a file stops only when that call ends.

**Fix.** The copy waits until every thread has stopped. The test's faults, limits and seed are unchanged.

**Test.** None forces the race.
