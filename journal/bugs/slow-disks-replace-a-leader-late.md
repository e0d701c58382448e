# Open: on slow disks, a lost leader stops writes for over 15 s

**Found by** the zones tester (a model).

**How it showed.** With every sync at 1 s, no write was acknowledged for 32 and 39 s after the leader was killed. With 600 ms it was 17 s.

**Cause.** By [an earlier entry](slow-disks-elect-nobody.md), `ElectionTimer` learned how slow a vote is only from elections that failed. A voter's own timeout also ran while it recorded its vote, so it could stand against its own candidate.

**The election is mended.** Its time now runs from when the candidate has recorded the term, so the first one knows the disk's speed. A voter neither asks for nor gives a pre-vote while it records a term, or while a slow election may still be won. Which votes count is unchanged.

**Not chosen.** Starting from the time of the log's syncs misses disks that slow down as the leader is lost.

**Measured** once each, on three processes with syncs of 1 s. There was a leader after 12 s and one term, against 24 s and three. Writes stood for 27 s, against 33 s.

**Cost.** If a candidate dies in a slow election, its voters wait four times as long as their record took. `ElectionTimer` knows Ratis's election thread by its name.

**Test.** `SlowElectionTest`.

**Still open.** Writes stand for over 15 s, since about twenty syncs follow one another before the first is acknowledged. The first append to a new extent also missed its 5 s, and went to another.
A longer wait there would not be enough. The suite cannot show this, since it cannot slow Ratis's own syncs.
