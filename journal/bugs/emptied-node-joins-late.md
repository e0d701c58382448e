# An emptied node took two minutes to join a cold cluster

**Found by** `winnow promises` on [40 nodes that shared 12 cores](../amendments.md#under-faults). After `refound`, the emptied node served 131 s after the fault was lifted, 5 s after the check had given up.
It had waited for [other holders to read the old member's rows](unnoticed-damage-counts-as-a-copy.md): about 250 segments, of 25 MB in all.

| Cause | Evidence | Change |
|---|---|---|
| Each of its nine seeds ran a check of its own. | With four seeds, a copy was read four times. | Seeds pass the call on to the oldest member that is up (`Referrals`). They check by themselves if it does not answer in 12 s. |
| The reading has the rank of upkeep, on a machine with about 20 waiting threads for each core. | In a later run, the busiest repair threads waited 30 to 60 times as long as they ran. | None |
| To read a lot, a holder goes through every volume of its table, one after another. The run had 987 volumes, of two segments each. | From the code only. Its share was not measured. | It fetches 16 at once. |

With the first change alone, two shorter runs passed. The node served after 112 s with 338 volumes, and after 64 s with 210. So the seeds were not the whole cause.
With both, a run as long as the first passed this fault, but the cluster took 126 s to be whole.

## It failed again

`winnow promises --nodes 40 --memory 512m --amendments --views --expiry --set expiry.graceMillis=2000 --seed 729602301` on 12 cores passed 29 faults and failed `refound`.
The other nodes served 58 s after the fault was lifted, and the emptied one 98 s after them.

That cluster's folders were then started again on 12 cores, each time from the same copy, with another node emptied and 28 clients writing and reading. That node had shared
95 logs, segments and lots with four holders, in tables of 952 volumes. A build that logged each step showed three more causes.

| Cause | Evidence | Change |
|---|---|---|
| The check begins as soon as one holder answers. Those that were still starting were never asked again. | One holder read all 95, and three stood idle. | A holder that gives no answer is asked again each second, for as long as the others keep the check going. |
| A holder that had not yet compared its files with the ledger went through all volumes for each lot, only to say that it had it. | In two runs that outlasted the call's 40 s. The check was refused and began again. | It shows every lot that is not known to be lacking. The lot is read through afterwards, as before. `ACCEPT DAMAGE`, which reads nothing, keeps the walk. |
| Each lot cost all volumes of its table, although it had about five segments. | The first lot of a table took 31 s, and later ones up to 8 s. | `LotSearch` begins at the lot's first segment, and ends when the lot's count and digest add up. Repair's fetches do so too. |

| Build, one run each | From the first holder's accepting the check to its end | The node served after the last other |
|---|---|---|
| Before | 99 s | 82 s |
| Asking again only when a reading ends | 76 s | 66 s |
| That, and `LotSearch` | 76 s, of which 41 s for the inventory that timed out | 60 s |
| Asking again each second, and `LotSearch` | 67 s, of which 41 s likewise | 54 s |
| All three changes | 66 s | 56 s |

The first form of asking again was dropped, since no reading ends while the only holder is stuck in its inventory. The runs vary too much to tell the last three builds apart.

## A turn for each file

The full run was not repeated, and its own logs do not say which of these causes it met. In the last timed run nothing was repeated and all four holders read, but each
waited for the processor. Their inventories came after 7 to 17 s, a tiny log or segment took 1.4 s on average, and a lot 2.5 s. The load average was near 290 in the first run, on a machine of 32 cores.
Each file costs a call of its own, and each call waits for the repair thread's turn. More cores would shorten those turns, but that was not measured.

**Fix.** A holder is now asked for up to 32 copies at once, if they have no more than a million rows in all, and for no more than its share of those that are left. So they wait for one turn together, and no message changes.
With turns of 1 s, the test's twelve files take 3 s, and not 7. The 40 nodes were not run again. A holder that hangs is waited for up to 31 s longer.

Not tried: a higher rank for this reading, which needs a thread apart from repair's state.
A call that comes between a check's end and the commit of its entry begins a second check. That was seen once, and costs a needless reading.

**Cost.** If the oldest member answers but cannot reach any holder, the new node waits until it can. Before, any seed would do.
A retirement that lacks a lot can be refused only once that lot's turn to be read has come.

**Tests.** `ManySeedsTest`, and in `RetirementTest` those named `aHolderThatWasStillStarting…`, `aHolderInDoubt…`, `aLotIsRead…` and `eachSegmentOfEach…`. `aJoinWaitsBehind…` shows the turns.
