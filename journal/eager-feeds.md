# Feeds that await each statement

A feed that awaits each batch of 200 rows, and must send 22,000 rows a second, has 8.9 ms for each. On 8 cores beside 300 readers it took over 30.

## Where the time went

A temporary patch timed each stage, on three cold nodes and 4 busy cores. Means in ms, from 24 to 34 s after the load began:

| The client's turn | Session | Queued | Durable | Keys read | The round ahead | Preview | Commit | Hops between | All |
|---|---|---|---|---|---|---|---|---|---|
| 1.0 | 1.5 | 1.1 | 3.3 | 0.5 | 5.5 | 3.8 | 6.6 | 4.6 | 27.9 |

The round ahead is half a round, and the hops are what is left. Threads on this way ran for 0.1 ms at a time, and **waited 0.66 ms for a core each time**, behind scans and the compilers.
Without readers the same load was sent in full, at 5.6 ms a statement.

The feed also waits for two or three rounds, not one. Its last round ends, the next begins at once with the other feeds' rows, and it comes back just too late for that.

The burst, of 200 feeds with batches of 1,000, had another fault. On five nodes and 8 busy cores, **hardly any of its rounds was previewed**, and a statement took 190 to 220 ms.
Rows waited 50 ms for the open rounds, which took longer, so they went the usual way and made more open rounds. And most statements first read the catalog, for 20 ms, since no stamp was as young as the lease.

## What was built

| Change | By itself |
|---|---|
| **The round waits for [eager feeds](../docs/internals/judging.md#eager-feeds)**, for at most two rounds' time. | See below. It was timed only together with the next. |
| **Keys are taken from the blocks in memory, while those are synced.** An eager write's go to the leader at once, which previews them and proposes when the report has come too. | The thread that read them back from the log is off the way. A lone client gains nothing: 340 and 337 statements a second. |
| **Scans, freezing and the optimising compiler give way** (`RightOfWay`), by Linux's `SCHED_IDLE`, down to half of the cores. | The heaviest feed sent 183 statements a second in place of 155, and the mean statement took 6.4 ms in place of 9.1. That was beside 300 readers, without projections. |
| **Previews wait for six commits**, not 50 ms, and take 65,536 rows. Only a statement's size counts as small, not that of the append that it shares. | Only the last of these was timed alone. From 16 to 24 s into a burst on three nodes, all rounds were previewed, in place of 12 in 28. A statement took 87 ms in place of 108. One run each. |
| **The catalog's lease is 200 ms.** A change asks the members whether they have it, so it still takes 30 ms while they all answer. | Reads of the ledger in the burst fell from about 690 a second to 60, mostly the readers' own. The two figures are of different machines. |

The machine's speed drifted by half between runs. So where a change could be switched while running, it was on and off in turn for 2 s each, within one run of three nodes.
Clients that send 10 rows as soon as they are answered, without and with the first two changes:

| Clients | Statements a second | Ledger entries a second |
|---|---|---|
| 6 | 1,213; 1,481 | 410; 252 |
| 24 | 3,189; 3,751 | 293; 161 |
| 100, for whom most rounds do not wait | 8,635; 9,239 | 202; 179 |

Five cold nodes on 8 cores, with four such clusters at once on one disk, which filled a 32-core machine. Thousand rows a second of the awaited 100, in two runs each:

| | Rate | R3's p50 and p99, s |
|---|---|---|
| Neither the wait nor giving way | 66, 69 | 0.4; 1.4 and 1.7 |
| The wait, for up to 8 feeds | 67, 73 | 0.3 to 0.5; 1.1 and 1.2 |
| And giving way, down to half of the cores | 74, 75 | 0.7 to 1.3; 2.3 and 2.8 |
| Down to 35% | 73, 78 | 2.6 to 2.9; **5.5 and 6.8** |
| The same, waiting for up to 32 feeds | 78, 78 | 1.0 to 1.4; **5.6 and 6.8** |
| Down to 20% | 73, 76 | 4.8 to 7.2; **9.1 and 12.5** |

So below half, the feeds gain little and reports are late. Half is also what readers were promised before.

## All together

Commits 54f3bb89 and a61eba13, between which there are other changes too, in turn. Three cold nodes and the clients had 4 cores of a very busy machine, with [the usual commands](statement-path.md#all-together).
**That is not the five nodes on 8 idle cores that the aims are for, which were not run again.** Every checked answer was right, and neither of the first two loads held its rate.

| | Aim | Before | After |
|---|---|---|---|
| Awaited batches, thousand rows/s | 100 | 85, 84, 79 | 96, 82, 83 |
| The burst | 300 | 218, 209, 247 | 246, 289, 257 |
| Its statements' p50 in the last quarter, ms | | 91, 92, 42 | 54, 17, 39 |
| Its look-ups' p50, ms | | 13.8, 14.3, 8.1 | 8.4, 5.7, 6.8 |
| Its R3 reports that were late, % | 1 | 72, 67, 50 | 56, 34, 37 |
| The quiet day: p50, ms | 5 | 5.7, 7.2 | 8.7, 7.5, 4.1 |
| Its p99 | 20 | 18, 21 | **178**, 26, 15 |
| Its cores | 2.3 | 2.2, 2.5 | 2.5, 2.6, 2.6 |

The burst gained in every pair. The awaited batches' gain is within the noise, and the quiet day may cost a little more. Its one slow run was not traced.
What bounds the first two now is the cold start: for its first 8 s an eager write takes 60 to 130 ms, so the heaviest feed is over 5 s behind before the code is compiled.

## Which rank

Each in turn for 2 s, within one run, set from outside the nodes, and with no least share for the scans:

| Scans and the optimising compiler | The other threads | An eager write, ms |
|---|---|---|
| As they are | As they are | 11.5 |
| As they are | Slices of 0.3 ms | 12.5 |
| `SCHED_BATCH`, slices of 10 ms | Slices of 0.1 ms | 10.8 |
| Nice 10 | The same | 7.3 |
| `SCHED_IDLE` | The same | **3.9** |

Slices do nothing, as [found before](round-path.md#what-failed). The likely reason for the last row is that Linux then looks for such a core when a thread wakes, and otherwise queues it behind its like.
A process can leave that policy only with a permission, so without one the node does nothing. Keeping scans to some of the cores needs none, but would leave cores idle while they wait.

## Beside other programs

`SCHED_IDLE` also gives way to other programs. If those fill the cores, a scan that holds a lock, or that the JVM awaits, stops the node, and with it the thread that would bring the scan back.
One node had two cores beside three busy loops, with two eager feeds and a reader, for 35 or 45 s. The slowest statement of each run, in seconds:

| | |
|---|---|
| Never giving way | 0.3, 0.5 |
| As first built | 2.2, 2.5, 2.8 |
| A rest after two looks in a row without processor time | 1.0, 0.2, 1.9, 1.7 |
| A rest once the workers are behind their share, while the node uses under half of its cores (`BusyNeighbours`) | 0.2, 0.3 |

The first rest hardly ever began, since most spells lasted for one look. The second is 4 s, and then four times as long, up to an hour. The node gave way for 0.4 and 0.7 s of 45, in place of 4 to 6.
**Each try can still stop it**, and so can neighbours that leave it half of its cores. Three nodes that shared four cores with only their clients still gave way for 36 s of 45.

So it is **off by default**. Each new try can still stall the node, and so can neighbours that leave it half of its cores. A tenth more for awaited feeds does not pay for that. The figures above are with it on.

## What failed

- **The quick compiler must not give way.** The way of a statement then stayed in the interpreter, took all the cores, and reports waited for 19 s.
- **Nor must the threads of projections.** They then used about three times the processor time, and R3 took 0.6 to 1.1 s at the median, against 0.06 to 0.15. The cause was not traced.
- I guessed that a feed which pauses for half of its wait holds the others to its own rate, and tried mean pauses of a half, a quarter and a seventh. The two heaviest feeds then sent 317, 293 and 269 statements a second. The plain rule stayed.
- Beginning a round before its pace allows, once all eager feeds are back: 353 statements a second for a lone client, against 373. It was dropped.

## The quiet day

It has no eager feed, and gains only the keys from memory and the lease. On three nodes, in one run under a profiler, a statement took 3.3 ms and the p99 was 15, on 2.2 cores.
That was 920 statements, 870 appends, 390 ledger entries and 36,000 switches of threads a second.

| Part of the processor time, without the compilers | |
|---|---|
| Ratis and the voter's loop | 19% |
| Previews, judging, and applying entries | 22% |
| Logs, with their syncs | 13% |
| Sessions and their sockets | 13% |
| Links, and decoding what they bring | 15% |
| The writer | 8% |

Each round costs the same whatever its rows, and rounds follow each other as fast as they can. So fewer cores would take a longer pace, which costs the time that the other aim asks for. Neither was traded here.

**What only Ratis is in the way of.** A commit is 1.4 ms of the quiet day's 5.1 while it warms up, and 4 to 7 ms of an eager write's 12 to 15 on full cores.
It has about eleven wake-ups in a row, where a Raft on the link's own thread would have three. An appender without a thread would save two, and was not built.

## With other features

The wait and the early keys keep no state beyond a round, and end in the same entry as [any preview](round-path.md#with-other-features), so that table holds for them. What is new:

| | |
|---|---|
| A slow or dead holder, a full disk | A round with early keys waits for its report as long as for a preview, once. It is then dropped, and the other rows go without them. `Intake.ifDurable` is the only source of a previewed entry's rows. |
| Closing, rights, changed columns, swaps | The entry takes its fence from the reports, not from the keys. A refused write is never reported. |
| A half upgraded cluster | No previews, and a lease of 20 ms. |
| A wrong clock | A node that gets no entries may try writes with an old catalog for 200 ms, not 20. The fence still refuses them. |
| Backup, restore, expiry, the past | Nothing is stored. |

The simulator's seeds now have feeds that send twelve statements in turn, among all faults. `RightOfWay` is not in it.
