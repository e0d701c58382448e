# The fixed cost of a statement, and what caps the unpaced rate

Single rows from 200 senders took 23 ms, because [a beat of 32 ms](small-statements.md) held them. Paced batches, which nothing held, spent
over half of their CPU on appends, ledger entries and wake-ups. So the wait was given to the wrong senders.

Profiles of both loads are flat. A third to a half is in the kernel, where waking and parking threads take 12 to 29% of all CPU, and syncs
5 to 13%. What counts is how many appends and entries there are.

## What was built

- Up to 10 rows are never held. They wait only while several earlier writes are being synced.
- Batches of feeds that send seldom leave on a beat of 16 ms, and the leader makes one entry for each beat.
- Rounds are lazy up to a quarter of the prompt rows. A lone write gets its own only if a client has lately awaited one.
- Six threads that woke for each round now wake only for changes to the members or the catalog.

"Seldom" first meant a pause of 20 ms after the answer. By that rule a slow cluster would stop holding, and so make more work. It now means 40 ms between sends.

Three runs each, in turn, on 32 cores. The commits are 689603b9 and fa10b758, between which there are other changes too. The second and third
cases ran side by side on one disk. Each was timed after 34 to 54 s, while the compilers were still at work. [The manual](../docs/testing/bench.md#uneven-traffic) has the options.

| Case | | Before | After |
|---|---|---|---|
| 200 senders of single rows; 3 nodes, 8 cores | p50, ms | 24.1, 22.8, 23.4 | 4.1, 4.2, 3.5 |
| | The median node's cores | 0.37, 0.29, 0.32 | **0.80, 0.83, 0.76** |
| 2,000 senders, 25,000 rows/s and look-ups; the same | p50, ms; all held | 14.1, 9.8, 9.8 | 12.3, 12.2, 9.6 |
| | The median node's cores | 1.47, 1.35, 1.35 | 1.57, 1.51, 1.30 |
| COPY at 500,000 rows/s; 5 nodes, 16 cores | p50 of a small one, ms | 16.8, 13.4, 13.5 | **21.5, 20.6, 19.2** |
| | The median node's cores | 1.55, 1.48, 1.29 | 1.09, 1.08, 0.94 |

That is far from the 3.5 µs a row that was aimed at. By arithmetic, a trickle also reaches `extent.rounds` eight times as soon, so its segments are smaller.

## Each by itself

Single runs at 500,000 rows/s, on 3 nodes and 9 cores of a very busy machine. Cores leave out the compilers.

| Build | Cores | Switches a second |
|---|---|---|
| Before | 4.70 | 63,800 |
| The beat, lazier rounds and fewer wake-ups, which were not timed apart | 3.54 | 36,300 |
| And the leader gathers a beat's reports; with a profiler, beside other work | 5.12 | 42,800 |
| Instead, small writes run on the socket's thread | 3.61 | 23,000 |

Gathering showed nothing there, perhaps because reports came more than its 4 ms apart. In the simulator it holds the entries under 100 a second.

On the socket's thread, sessions and sockets fell from 1.35 cores to 1.08, while other threads were 15% slower in that run. So it would save about a tenth.
It was not kept: it gives each virtual thread a scheduler through a private constructor of the JDK, and one long expression would stop other connections.

## Pipelines across tables

The writer keeps a feed's order only within a table, so each change of table waited for an acknowledgement. Giving up the order of `_seq` across tables
would have broken a documented rule. So would plain joints, which number each extent's rows together.

A joint may now name an extent several times, and such a pipeline sends whole writes. Each repeat is a slice for every node, so a joint has at most
512 divided by the number of nodes, and at most 128. On 3 nodes and 3 cores, a row took 7.6, 8.1 and 7.2 ms in 0.5.0, and takes 0.14, 0.14 and 0.16.
For one table both take 0.02 to 0.05.

## The unpaced rate

**One node is capped by the heaviest feed's cycle.** That feed has a sixth of the rows, and awaits each 50,000. On 24 cores the usual mix gave 4.5 to 4.7 M rows/s,
and equal feeds 5.8, 10.1 and 10.2 M, with a third of the CPU in freezing. A trace of that feed on 9 busy cores, in mean ms:

| The client makes rows | Parsing | Queued | Durable | Numbered | Held for verdicts |
|---|---|---|---|---|---|
| 16.5 | 14.4 | 2.4 | 5.6 | 11.5 | 27.5 |

The last wait is `order.backlogKeys`, which keeps the 5 s promise with a cold index, and was left alone. Two changes aimed at the last two columns: eight key
ranges on a large lone node, and proposing a large round right behind the tail's. **They gained nothing:** 4.7 to 4.9 M rows/s, against 4.8 to 5.1 before all of this.
They do about make up for the beat and the lazier rounds, which had cost this case 7%. With `--pipeline 3` the earlier commit took 7.4 to 8.5 M.

That pipelined run followed a `DROP TABLE`, and the later commit took only 4.5 to 4.9 M. After such a drop, all the shards' successors had chosen the same judging thread.
They now spread over the threads, which took one run on 9 busy cores from 3.5 to 5.1 M rows/s. It was not run again on 24.

**One-core machines are full.** On 60 of them at 4.75 M rows/s, the median node had 49% of its core. The tunnel and the kernel took 27%, the host stole 12%, and 11% was idle.
Work is not shared out by a machine's speed.

## Statements of 400,000 rows

The first 64 MiB of a spool are no longer sent to the disk early. Eight such COPYs still take 2.41, 2.46 and 2.33 s, against 2.59, 2.22 and 2.15 in 0.5.0.
