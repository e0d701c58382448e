# The waits of a failover, one by one

[The gate](coming-back.md#the-gate-is-missed) allows no call on a spared node more than 2 s. It was missed with writes of 3.1 s, reads of `latest` of 3.7 s and a view of 6.2 s, and after all nodes had been killed some reads took 12 to 20 s.

## Most of it was the processor

The same check on the same four cores had writes of 5 s and reports of 5.5 s with no fault at all, and reads of up to 15 s after all were killed. Five cold JVMs and their clients fill those cores.
A first `SELECT 1` took 2.7 s. So such a run shows no timer.

The waits were traced with light clients instead: on each node, one statement of each kind every 0.2 to 1 s, reads under `EXPLAIN ANALYZE`, and nodes with the quick compiler only.
The faults were those of `winnow promises`. Figures are the longest calls, in three or four faults each, with the leader and one more paused or cut off unless they say otherwise.

| Wait | Cause | Change | Before | After |
|---|---|---|---|---|
| A write | After the election, its append gave a holder 450 ms that had been silent for a second, or three times that if two were. The new leader gave each copy of a key range 500 ms anew. | Both take about 100 ms if the node's links already suspect it. A new leader pings the silent after one beat, not three. | 1.6 to 1.9 s | 1.1 to 1.5 s |
| A shuffled query | Its job failed after a second. Then it asked all partners whether they were ready, and waited another second for the same two. | One that seems down is left out unasked. | 2.2 to 3.1 s | 0.9 to 2.0 s |
| A scan, as two killed nodes return | A node takes its mark away once its key shards have caught up. Its first scan then loads the code, and a holder that is alive gets 3 s. | One that has joined or come back is raced after 300 ms, until it has given a page. | 1.5 to 2.5 s | In the simulator, 2.5 s became under 0.7 |
| All writes, as a flapping link is mended | Senders had left out a silent node's keys. Its copies were awaited again at once, and asked for the keys only after 450 and 750 ms. | Keys go to a node until it is marked down, or its link is broken. | 1.2 s more, in 2 of 16 flaps | In none of 12 |
| One feed's next write, after any stall | A feed whose statement was mostly resends [rests](flow-control.md) three times as long as its verdicts took, even if a fault took that time. | Only eight times what cold keys should cost is charged. | 4.6 s after a stall of 1.5 s, simulated | Under 1 s |

The first row's three changes were not measured apart. The last row was a wrong guess at first: writes of 2.5 and 3.0 s beside standstills of 0.8 s were taken for shunned holders.

A node that was stopped in order once waited its full 20 s, while another stopped with it. That did not come again. But a shuffle's lease is 20 s, and a stopping node waits for its jobs, so a lost coordinator would do that. Its jobs now end after 2.5 s.

## The gate

The check had 16 cores, at 30,000 rows/s with views and amendments, and struck the leader and one more. That was before the table's last two changes. The worst of three runs, in seconds, for each fault and then its undoing:

| Fault | Write | Report | View | `latest` |
|---|---|---|---|---|
| `kill` | 1.4; 0.7 | 0.9; 1.2 | 1.0; 1.3 | 1.1; **2.4** |
| `pause` | 1.5; 0.2 | 1.4; 0.1 | 1.0; 0.1 | 1.4; 0.1 |
| `isolate` | 1.6; 0.2 | 1.5; 0.1 | 0.9; 0.1 | 1.0; 0.2 |
| `flap` | **3.0** | 0.8; 0.1 | 1.0; 0.1 | 1.0; 0.2 |
| `stop` | 0.4; 0.9 | 0.4; 1.5 | 0.1; **2.0** | 0.2; **2.8** |
| `resize` | **2.3**; 0.7 | 1.8; 1.4 | 0.7; 0.7 | 0.7; 0.7 |

The flap's write lasted into the next fault, and is counted only once. Two runs had such a write, which fits the rest of a feed, and no other miss. All other misses are of the third run, in which the host withheld the most processor time.
On the other 16 cores the benchmark ran at 600,000 rows/s while the leader's zone was paused and then killed. The longest call on other nodes took 1.2 s in those two runs. In the third a statement took 5.1 s and a report 10 s.
So the gate is still missed, and was not run again.

## What is left

**Reads of `latest` through projections, as two nodes return.** After all these changes, three took 6 to 6.8 s on the busy cores, with `--faults flap,partial,pause,isolate,stop --seed 7 --rate 1000`.
They began just as the first of the two started its services, and ended within a second of each other. Writes and plain reports took a second meanwhile. The light clients did not meet it.

`--views --amendments --faults kill,kill --seed 7 --rate 1000` on four cores shows it each time that two nodes return: 4.2 and 6.9 s, and 5.3 and 5.0 in another run. Failing over itself took 1.4 s at most.
With each page logged, the slow reads began as a returning node started its services, and ended as its first steps did, 4 to 6 s later. Meanwhile the nodes that had stayed up went on taking steps.
So the readers seemed to wait for a keeper that is up but cold. The first guess was a spent retry budget, and the first remedy in mind was to ask a returned keeper last. Both were wrong.

Two more runs of that command, on four busy cores, logged each race of over a second. The second also logged the keepers' refusals. The longest reads took 6.1 and 8.9 s.
In all 17 races of over 2 s, a keeper that had stayed up refused, again and again, with "the groups at this watermark are not kept". No race lacked a retry. The cause has three parts:

1. The slow reads are of the past, as the checker's often are. A warm keeper has merged its runs across that watermark, so `GroupServer.pinAsItIs` refuses. If all keepers do, the reader scans the table at once.
2. A returned keeper has only the runs from before its death. They end before the watermark, and `KeptSlice.isNear` holds, so it has the reader wait for its first step. That took up to 6.6 s, for about 530,000 numbers. It may also be slow to refuse: two reads at watermark 0 waited 3.6 and 3.9 s for that.
3. `KeeperRace` ends only when a keeper answers, or none is left pending. A scan is never one of its runners.

The returned keeper was already asked after a warm one in all 17, so the order is not the remedy. It was not traced whether a slow read of the past also holds up others.
Since then a returned keeper copies the others' runs before it takes readers, which should end the second part. For the third, [the race now ends](bugs/wait-for-a-cold-keeper.md) after a bounded wait for such a keeper.

Reading the race showed one more flaw, which these runs did not meet. With two late keepers and one retry left, `KeeperRace.look` spends it on the first, fails on the second, and asks nobody. A budget that refills slowly may so never reach the third keeper.

**A shuffle on a node that has just started** cannot be raced, and took up to 3.4 s on the busy cores.

**An election that the old leader spoils.** If its link is mended just as a voter stands, its held-up entries reach the others first, and they refuse the shorter log. Ratis can be told to stand only in the term of its last entry, so its own timer of 750 to 1,000 ms comes next.
Flaps of 700 ms hit that moment in 4 of 15 elections on the busy cores, and writes then took 2.1 to 2.6 s.

| Option | Why not |
|---|---|
| A voter that has given the leader up refuses its entries for a moment | A leader that is only late would then always be deposed. |
| A shorter timer in a term without a leader | One more way round Ratis, in the code that slow disks depend on. |

**Slow syncs.** A trace of a failover with syncs of 1 s showed [the same chain](bugs/slow-disks-replace-a-leader-late.md) as before, and 25 s under the tracer. Nothing was changed.

## A restart of all

After a power cut on 60 one-core machines, the last voter answered 15 s after the start. There was a leader after 24 s, the nodes served after 26 to 35, and were ready after 47.
The simulator covers the open round within 2 s of the last start, so no timer of judging explains the last part. It was not traced further.

- Each of the 13 voters asked each other ten times a second, and every answer carries all members. Those whose answers still count are now asked once a second.
- The other nodes were idle for 20 s, and then met the load cold. They now [rehearse](rehearsal.md) while they wait. Voters do not, since all wait for them.

Neither was timed. A small cluster gains from neither: five nodes on four cores still took up to 9 s over their first reads, with the compilers busy throughout and the scans themselves under 0.2 s.

## With other features

Each change only moves a wait, or chooses which node is asked. Nothing new is stored or sent, and no time of day is read, so a half-upgraded cluster gets each gain as its nodes do.
