# Five nodes' first seconds: awaited batches and the top rate

Three aims, each in turn with 0.7.0 (bb86c112): a top rate that is no lower, awaited batches that hold 100,000 rows a second on 8 cores, and a rush that holds on less CPU.
**The first is missed, the second is held in six runs of eight, and the third is met in two pairs of two.** [The benchmarks page](../docs/benchmarks.md) has the commands and the last series.

All runs were on idle 32-core virtual machines, a new one for each series. Those differ by more than most changes gain: one build's top rate was 2.4 to 3.0 million.
A temporary patch logged the heaviest feed's statements, and the JVMs logged their pauses. Every checked answer was right. Runs in which the host kept the cores waiting for minutes are left out, unless it says so.

| The start, 6bff118f | 0.7.0 | 6bff118f | The same without learning |
|---|---|---|---|
| The top rate, M rows/s | 2.54, 2.62, 2.98 | 2.49, 2.55, 2.45 | 2.60, 2.55 |
| Awaited batches, thousand rows/s | 66, 67, 66 | 78, 85, 82 | |
| The rush, CPU-s per M rows | 11.5 | 10.7 | |

## Awaited batches

The heaviest feed has 8.9 ms for each statement, and may fall 5 s behind. Warm nodes need 6 to 7 ms. So the whole miss is the cold start, and it was no shorter without readers.
Most of a statement's way runs once for each round, and the JVM interprets a method for its first 200 calls, which is 4 to 6 s of cold rounds. The rehearsal did not help: it took a large cluster's ways only, and few small statements.

| Mean ms a statement | First 4 s | Next 4 | Next 4 | Behind after 20 s, in s |
|---|---|---|---|---|
| Before, on two machines | 46, 39 | 20, 17 | 11.9, 10.0 | 8.5, 8.0 |
| The quick compiler after 40 calls, on the second | 36 | 17 | 12.8 | 8.6 |
| That, and a small cluster rehearses its own ways with small statements, on a third (kept) | 21, 23 | 10.1, 11.9 | 8.3, 9.8 | 0.5, 3.6 |

The second row's host was busy. With three or four clusters at once on one disk, the earlier compiling alone left the feed 8.3 s behind against 10.4, and 12.4 against 14.0.
**The rehearsal's own gain is not shown:** added to the earlier compiling it gained nothing in such a run. The last row also has other changes of the same day.
It held in five runs of five on that machine, three of them with the nice value below. On the next it held in one of three, and the others were 5.3 and 5.5 s behind at their worst.

## The top rate

The heaviest feed has 98 ms for each statement, of which its client takes about 13. It falls behind twice.

| Mean ms from sent to acknowledged, in one machine's runs | First 4 s | Next 4 | 8 to 16 s | 16 to 24 s |
|---|---|---|---|---|
| With learning | 161, 168 | 138, 155 | 81 to 102 | 63 to 119 |
| Without | 143 | 79 | 75 | 123 to 158 |

**Learning costs its time from 4 to 8 s, and not through the disk,** which was the first guess. Projections wrote 0.6 of some 22 GB, and the slow spell after 16 s is as bad without them.
They are made in those seconds, by cold code, from all rows so far. Over a run that adds about 40 CPU-s: 12 on the scans' threads, 19 on the keepers', 8 on their links.

**Collections stop the nodes.** In those 4 s the five paused for 0.9 to 1.9 s together, against 0.85 without learning and 0.67 in 0.7.0. Later it is 0.5 to 0.8 s in each 4, against 0.4 to 0.5.
A statement needs its holders, the leader and most voters, so it waits for most of those pauses. A row makes about 1.4 kB of garbage on three nodes, and no place has over 5% of it.
A node with 8 cores and 2 GB now gives a third of its memory to the young generation, not a fifth. In one run that cut the later pauses from 0.65 to 0.38 s, and the first 8 s hardly changed.
It costs 250 MB of page cache, and a very large array needs a full collection more often. **No gain in the rate is shown.**

**What stands in the way** is that second or two of the first 8 s, and the disk's [slow spell](slow-spells.md), in which both versions fall 1.5 to 2 s further behind every 5 s.
In the last series the pairs were 2.33 and 2.43, 2.55 and 2.52, and 2.55 and 2.04 million. The last run kept up until 15 s, and then fell 4 s behind every 5. That was not traced.
The later fixes were not timed one by one. CPU for a row is as it was [before them](benchmarks-0.8.md#the-release), at 7.3 to 8.1 s a million, and none of their checks stood out in a profile.

## What failed

| Idea | Outcome |
|---|---|
| [Giving way](eager-feeds.md) by default, at nice 10, and for large rounds too (cee3d8a7) | Switched within one run, nice 19 took a large statement from 92 to 79 ms. Whole runs did not bear that out: 2.60 and 2.51 million with it and 2.77 without, and awaited batches 89, 95 and 93 thousand against 98 and 88. R3 was slower. Taken back. |
| Eight threads for collections; promoting after two; touching the heap at the start | The pauses were as long. |
| The quick compiler after 8 calls | No better than after 40 |
| The quick compiler alone; one optimising thread; the parallel collector; profiling as the JVM does by default | No gain, or a loss, in one run each |
| Smaller folios under the ledger's log | A sync took 146 µs against 150. Not built. |

In the rush, the first reports are slower than in 0.7.0: the worst p99 was 4.0 and 3.3 s against 1.9 and 2.1, where 6bff118f had 2.4. Which change did that was not traced.
