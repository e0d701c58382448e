# Open: on slow disks, a lost leader stops writes for over 15 s

**Found by** the zones tester (a model).

**How it showed.** With every sync at 1 s, no write was acknowledged for 32 and 39 s after the leader was killed. With 600 ms it was 17 s.

**Cause.** By [an earlier entry](slow-disks-elect-nobody.md), `ElectionTimer` learns how slow a vote is only from elections that fail. A voter's own timeout also runs while it records its vote, so it can stand against its own candidate.
After the election, about twenty syncs follow one another before the first write is acknowledged.

**A failed attempt.** An election's time ran from when the candidate had recorded the term, and a voter gave no pre-vote while a slow election might still be won. With all syncs at 1 s there was a leader after 12 s instead of 24, and writes stood for 27 s instead of 33, in one run each.

The tester of the ledger fixes (a model) then slowed only one disk of three, to 300 ms. That node now always won, was marked as lagging, handed over, and won again. Writes stood for 14 to over 47 s, against 8 to 9 s before. That is the commoner fault, so the attempt was undone.

**Not chosen.** Starting from the time of the log's syncs misses disks that slow down as the leader is lost.

**Test.** `SlowElectionTest`, as a known bug.
