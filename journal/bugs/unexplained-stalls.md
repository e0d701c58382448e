# Stalls that had not been explained

Run by the fixer of stalls (a model), once each. Real nodes had 4 cores of a busy machine in all, so 34 of them were far short of processor time.
The first two, and the slow simulated cores, were later [mended](../late-rounds.md). The reader's test passes too.

## Lost keys stop the watermark of a large cluster for up to 8 s

With 2% of messages lost on 50 simulated nodes, four seeds stood for 8.8 to 10.9 s. With 0.2%, three stood for 3.5 s.

**Cause.** Keys are sent again when they are overdue, and that time is learned from how long rounds take. A round that waited for lost keys teaches a
longer wait, so it climbs from 0.6 to 2.0 to its ceiling of 3.6 s. If keys are lost again, the next wait is double: 10.8 s in all, and 18 s after a third
loss. A sender cannot tell a round that lost keys from one that is slow.

| Attempt | Standstill at 2% (two seeds) | Writes on 120 nodes of slowness 12 | Of slowness 25 |
|---|---|---|---|
| As it is | 9.1 and 10.9 s | 34,413 | 7,912 |
| Learn nothing from rounds | 1.8 and 1.5 s | 23,979, readable after up to 4,975 ms | 6,626 |
| Shards ask for what they lack after 1.2 s | 1.4 and 1.4 s | 30,352 | 2,135 |

Both make more work of slowness, which is what [brought down 600 nodes](../overload.md), so neither was kept.

**Partly mended.** An unrelated change shifted the simulator's chances, and the test's seed then stood for 14.4 s, past its limit of 12. A round now teaches only the time since it was last sent.
Over eight seeds the longest standstill went from between 6.5 and 16.4 s to between 3.5 and 7.8. Four seeds on 120 nodes of slowness 12 had 79,177 writes before and 80,469 after. No real cluster was timed.
The wait still climbs, since the nodes' turns drift apart: one whose turn comes late takes another's resending for a slow first try. Learning from the lesser of two such times cost 29% of the slow nodes' writes, and was not kept.

Next to try: a real link knows when it has
broken, so its node could send again at once, and learn nothing from that round.

**Test.** `LostMessagesTest.oneLossAfterAnother…`.

## Several silent nodes of a large cluster hold rows back until they are marked down

The simulator had hidden this, since it marks a node down after 0.7 s, where a large cluster's leader takes 4 to 8 s. With 7.5 s, on 40 nodes:

| Paused | Runs | Longest standstill | Acknowledged to readable |
|---|---|---|---|
| One node | 1 | 2.2 s | 3.6 s |
| Four at random | 5 | 2.1 to 5.7 s | 3.6 to 7.9 s |
| Four neighbours, or four of one group | 6 | 4.2 to 5.0 s | 6.4 to 7.9 s |

**Cause.** With the short marking, the first six of those runs had every row readable within 1.4 s. By reading, a silent node keeps its turns as a sender and as a corner until it is marked down,
and each lost turn costs the overdue time above.

**No fix was made.** Sending again sooner is the attempt above, and the leader waits that long so as not to take [slow nodes for dead](../overload.md).

**Test.** `LargeClusterTest.fourPausedNodes…`.

## A reader of the newest rows falls behind on starved nodes

On 50 simulated nodes, a reader counted the new rows every 0.4 s, and never gave a query up.

| Slowness | Its longest read | Longest standstill | Longest report |
|---|---|---|---|
| 5 | 0.9 s | 0.4 s | 8 s |
| 7 | 2.5 s | 0.9 s | 20 s |
| 9 | 5.7 s | 7.0 s | 24 s |
| 12 | 12.8 s | 9.7 s | 23 s |

It passes 5 s at the same slowness as the watermark does, so the likely cause is the same lack of processor time. The simulator has no ranks, so it cannot show whether real nodes
could do better. Nor did it show the 29 s of 150 real nodes whose watermark kept moving, most of which is probably the benchmark's giving up (below). No further fix was tried.

**Test.** `SlowCoresTest.aReaderOfTheNewestRows…`.

## The others

| Lead | What was run | Result |
|---|---|---|
| Slow simulated cores | 120 nodes of slowness 25, seed 5 | 13.6 s. The leader's core and those of a third of the nodes were never idle, and timers were 2 s late. The simulator has no ranks. `SlowCoresTest.nodesThatAreFarShort…` showed it. So did 7 nodes, in 3 s, but only with one seed of the three that ran. |
| 17 s after links are reset | `promises --nodes 34 --memory 256m --rate 3000 --seed 2601`, `reset` six times | Not reproduced: 3.4 to 10.0 s while the resets went on, which took 9 to 23 s, and at most 3.4 s after. 17 s would fit three losses, as above. |
| Silent nodes of a large cluster | The same with `--seed 3101 --faults pause,pause,mute,kill --victims minority --aim follower --hold 15` | 2.7, 5.7, 2.5 and 1.5 s. Four silent nodes were marked down after 7 to 8 s, and killed ones after 1 to 2 s. See above. |
| Slow recoveries | `promises --nodes 7 --rate 20000 --seed 3401 --faults pause,mute,power_loss_all,flip_bits,pause,mute --victims minority --aim repair,leader,follower` | Found [a new bug](emptied-voter-stalls-majority.md). After the power loss the watermark stood for 17 s, of which the nodes took 15 to start. Flipped bits cost 0.8 s, pauses 1.1 s and a muted leader 2.5 s. |
| A standstill with no fault | `bench overload --nodes 34 --rate 5M --readers 700 --step-seconds 0`, twice | **Reproduced:** 9.0 and 6.3 s in the first seconds, while all were cold. JVMs paused for up to 3.6 s in the first run. Not traced further, and no test shows it. |
| The poll falls behind | The same two runs | **Reproduced:** 48 s. In the second run the poll was patched never to give a query up, and its longest took 12 s. So most of the wait is probably the benchmark's, which also keeps its position when all new rows have lost. Reading found [one cause in the server](late-reader-paced-as-report.md). |
| A lost connection that no node logs | The same two runs | Both said "the connection was lost" just after 30 s, when a feed's own timeout ends. The feeds then sent again until most new rows were resends. That may be what happened on 60 machines. |
| The benchmark hung with a zone cut off | Read, not run | It asks every node for meters on 16 threads, with a timeout of 10 s: at least two minutes for 200 silent nodes. |
| 8.4 s to readable in a storm | `storm --seed 6 --seconds 90` on three nodes of 2 GB | Not reproduced: at most 3.4 s, and timed-out queries stopped within 0.7 s. |

Not tried: a live node that counted as down for 8 s, one slow trial of a single node, and a port that was taken.
