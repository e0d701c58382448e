# Open: on slow disks, a lost leader stops writes for over 15 s

**Found by** the zones tester (a model).

**How it showed.** With every sync at 1 s, no write was acknowledged for 32 and 39 s after the leader was killed. With 600 ms it was 17 s.

**Cause.** The test confirms that slow records of terms alone keep an election going for over 15 s. By [an earlier entry](slow-disks-elect-nobody.md), `ElectionTimer` learns how slow a vote is only from elections that fail.

**No fix was tried.** The timer could start from the time that the log's syncs take.

**Test.** `SlowElectionTest`, as a known bug.
