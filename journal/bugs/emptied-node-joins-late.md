# An emptied node took two minutes to join a cold cluster

**Found by** `winnow promises` on [40 nodes that shared 12 cores](../amendments.md#under-faults). After `refound`, the emptied node served 131 s after the fault was lifted, 5 s after the check had given up.
It had waited for [other holders to read the old member's rows](unnoticed-damage-counts-as-a-copy.md): about 250 segments, of 25 MB in all.

| Cause | Evidence | Change |
|---|---|---|
| Each of its nine seeds ran a check of its own. | With four seeds, a copy was read four times. | Seeds pass the call on to the oldest member that is up (`Referrals`). They check by themselves if it does not answer in 12 s. |
| The reading has the rank of upkeep, on a machine with about 20 waiting threads for each core. | In a later run, the busiest repair threads waited 30 to 60 times as long as they ran. | None |
| To read a lot, a holder goes through every volume of its table, one after another. The run had 987 volumes, of two segments each. | From the code only. Its share was not measured. | It fetches 16 at once. |

**After.** With the first change alone, two shorter runs passed. The node served after 112 s with 338 volumes, and after 64 s with 210. So the seeds were not the whole cause.
With both, a run as long as the first passed this fault, but the cluster took 126 s to be whole. So there is little slack on so few cores.

**Cost.** If the oldest member answers but cannot reach any holder, the new node waits until it can. Before, any seed would do.

**Tests.** `ManySeedsTest`.
