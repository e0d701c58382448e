# Partly open: on slow disks, a lost leader stops writes for over 15 s

**Found by** the zones tester (a model).

**How it showed.** With every sync at 1 s, no write was acknowledged for 32 and 39 s after the leader was killed. With 600 ms it was 17 s.

**Cause.** By [an earlier entry](slow-disks-elect-nobody.md), `ElectionTimer` learns how slow a vote is only from elections that fail. A voter's own timeout also runs while it records its vote, so it can stand against its own candidate.
After the election, about twenty syncs follow one another before the first write is acknowledged.

**A failed attempt.** An election's time ran from when the candidate had recorded the term, and a voter gave no pre-vote while a slow election might still be won. With all syncs at 1 s there was a leader after 12 s instead of 24, and writes stood for 27 s instead of 33, in one run each.

The tester of the ledger fixes (a model) then slowed only one disk of three, to 300 ms. That node now always won, was marked as lagging, handed over, and won again. Writes stood for 14 to over 47 s, against 8 to 9 s before. That is the commoner fault, so the attempt was undone.

**Fix of the election.** Its time again runs from the candidate's record of the term. But a voter that awaits a slow election now holds back only its own candidacy, and still backs others. So a quick heir wins its second try.

| On three processes, once each | Writes stood, before | After |
|---|---|---|
| All syncs at 1 s | Over 40 s, with a leader after 25 s | 24 s, with a leader after 13 s |
| All at 600 ms | 17 s, as first found | 7 s |
| One survivor's at 300 ms, the leader killed or paused | | 5 to 7 s, in three runs |
| The same, if the slow one wins and hands over | 9 s | 13 s on busier cores, with the same single hand-over |

**Still open.** No election fails now, but with syncs of 1 s these follow one another: 1 for the old leader's last entry, 6 for the term on candidate and voter, 5 for Ratis's new log file and configuration,
4 for the new leader's first entries, 4 for the rows' new log, and 4 to store and number them. A write takes 5 to 7 s on such disks without any fault. Below 15 s, Ratis's files and the rows' logs would need fewer syncs. That was not tried.

**Not chosen.** A new leader that lags could stay for 5 s before it hands over. Writes then stood for 5 and 8 s, too small a gain for another rule. Starting from the time of the log's syncs misses disks that slow down as the leader is lost.

**Cost.** If a candidate dies in a slow election, those who voted wait up to one more stretched timeout before they stand.

**Tests.** `SlowElectionTest` for the election and the hand-over. `SlowFailoverTest` is expected to fail.
