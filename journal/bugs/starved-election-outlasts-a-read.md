# On starved cores, an election outlasts a read

**Found by** a developer (a model), when `KeeperRaceTest` failed once on four cores that it shared with five test JVMs and another cluster.

**How it showed.** The leader was paused, and the next query got "this node cannot reach a majority of the ledger's voters", although four of five ran.

**Cause.** A read waits 4 s for a leader. With too little processor time the election takes longer. Keepers play no part, and no answer is wrong.
The case that pauses the leader was run on three cores, with logs of each candidacy and refusal:

| Beside it | Runs | The query after the pause |
|---|---|---|
| Three simulations and another cluster | 8 | Answered in 1.2 to 2.4 s |
| 24 busy loops and another cluster | 6 | Answered in 2.2 to 3.1 s |
| 50 busy loops, from 6 s before the pause | 1 | Refused after 4,002 ms. Two voters stood 76 ms apart, and the next term was not won yet. |
| 100 | 1 | Answered in 4.7 s |
| 200 | 1 | Refused after 4,015 ms, while votes were still being recorded |
| 200, with reads that wait 20 s | 2 | Answered, in 10.7 and 10.9 s |

Recording a term took 200 ms at most, so the disk was not the cause. Of 37 elections in one less crowded cluster, the first was the slowest, at 3.5 s against 0.7 to 1.8 s. It too was split between two voters.

**Not changed.** The refusal is the documented one, and says to try again. The full check gives this test eight cores of its own.

| Option | Why not |
|---|---|
| Wait longer only while no leader is known | Tried twice with 200 loops. The read was refused as soon as the new leader was heard of, since the shorter limit then held again. |
| Add four times the node's lateness, as while a leader is known | By the logs that is 0.3 to 0.5 s, where up to 7 s were lacking. |
| Wait much longer | Every client of a node that is cut off would wait as long before it tried another. |
| Have a candidate wait for every voter's answer, so that two seldom stand | Not tried. A voter that is silent would then delay each election. |

**Test.** None. `KeeperRaceTest` is unchanged.
