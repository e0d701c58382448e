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

**Fewer syncs in a row.** A trace of every sync showed two that could go. Candidate and voter now write their own record of the term while Ratis writes its one, which saves a sync on each.
And a holder's first log under a new leader no longer syncs the folder of logs first, unless `origins` may now say otherwise of a log that was deleted. That log had taken five syncs, so its append timed out and the writer began again.
Together, with syncs of 1 s: 26.8 s before, 19.8 and 19.2 s after. The case of one slow survivor was not timed again. Before the release, on 504826cf, writes stood for 20.2 s.

**Still open.** These follow one another. A write takes 3 to 5 s on such disks without any fault.

| Syncs | For | Could go |
|---|---|---|
| 4 | The term, on the candidate and then the voter | 2, if votes were asked for before the candidate's record. But nothing may be said in a term that is not durable, and restarts rest on that. |
| 5 | Ratis's new log file and configuration | 1, by syncing the folder beside the first entry |
| 4 | The new leader's first entry, and closing and opening the extent | |
| 4 | `origins`, the new log's name, and its rows | 3, by writing `origins` at each election and the name beside the rows |
| 2 | Numbers and verdicts | |

The four that are safe to save would still leave just over 15 s, so they were not tried.

**Not chosen.** A new leader that lags could stay for 5 s before it hands over. Writes then stood for 5 and 8 s, too small a gain for another rule. Starting from the time of the log's syncs misses disks that slow down as the leader is lost.

**Cost.** If a candidate dies in a slow election, those who voted wait up to one more stretched timeout before they stand.

**Tests.** `SlowElectionTest` for the election and the hand-over. `SlowFailoverTest` is expected to fail.
