# Climbing to the full size

## The questions

[The last run on 600 machines](projections-on-many-machines.md) has the table from which this work starts. Its machines mostly waited, for a few that were full.

1. Does a tenth of the workload, with `random` keys, hold on 60 machines: cold, warm, after a restart of all, and through a killed leader and a lost zone? Which machines are full, and with what?
2. After the changes that this suggests, does a third hold on 200 machines, with all its readers active? That is the smallest size at which the voters and relays hold no rows, as at full size.
3. If so, does the full size hold?

One machine cannot say. Nodes that share cores hide which of them sets the pace, the rows take terabytes, and the cost of a packet is that of loopback.

**The full size was not run.** No more than 500 machines could be had, and the tenth and the load needed 69 of those. So 431 took the whole job, which is 39% more for each than planned.
The table reached 17 billion rows, not 40. More machines were started once the third had held on a small table. It then missed with history, so that step was early.

All had one core and 2 GiB, page cache included, in three zones, with TLS and five copies. Their speeds differ by over two times, and every packet passes a tunnel on the node's own core. They took 630 core-hours.
Each row below is one run of 45 to 90 s, unless it says otherwise. Every checked answer was right. No node of the last two clusters ended or was killed for memory.

## Where the time goes on 431 machines

Keys are `venue`. The cold step and the load ran on c7d44e09, and the rest on 947c711c. The shares are means over all machines, in percent of the core, from the counters that `scripts/machine-times.sh` reads.
*Computing* is the node's process, and *sending* the rest of the busy time. *Host* is what the host took away.

| Phase | Took | The limit, and how it is counted | Half, 90%, the last | Computing | Sending | Host | Disk | Waiting | For what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Joining, the starts spread over 30 s | 43 s after the founder | 30 s | 25, 37, 43 s | Not measured | | | | | Their turn to start | They were started last |
| The main job, cold and empty, its first 30 s | Paced | 1.5 M rows/s need 5% of the cores | | 31 | 11 | 4 | 0.2 | 54 | Holders of new rows, full with scans and compilers | Slower machines |
| Loading 16.2 billion rows; the shares are of its first 8 minutes | 1,110 s | 540 s: 14.3 µs a row, as [before](projections-on-many-machines.md#where-the-time-goes), over 431 cores | All were stopped at once. The slowest tenth had 0.87 of the median's rate, and the last 0.57. | 51 | 15 | 7 | 0.2 | 27 | Each round, which needs every machine | Slower machines. Projections' scans took 17 of the 51. |
| All are killed and start | About 31 s | One start of 20 s | About 21, 23, 31 s | With the next row | | | | | The voters | Not traced |
| Projections catch up; netting's last slice lacked 10.6 billion rows | 125 s from that start | 13 s: its scans and builds, spread evenly | Not measured | 53 | 6 | 3 | 0.7 | 37 | The start, and then each slice's builders | Not traced. Compilers and the rehearsal took 24 of the 53. |
| The main job, warm, 300 active readers: **held** | Paced | 5% of the cores | | 21 | 11 | 3 | 0.6 | 64 | The slowest of 16 to 64 keepers, and its step | Two slow machines had no idle time |
| The first rush, once it had collapsed | Paced | The same | | 34 | 14 | 4 | 0.3 | 48 | Holders of new rows, which turned down 1,100 reads a second | More work: see below |
| The second rush | Paced | The same | | 25 | 13 | 3 | 0.5 | 58 | The slowest keeper | Slower machines, of which the host took up to half |

Single requests, in ms. The limit counts 2 ms for each round trip that must follow another, and for a statement also half of the 200 ms between rounds.

| Request | The limit | 300 active: p50, p99 | 1,000 active | The second rush | The rush on 600 machines before |
|---|---|---|---|---|---|
| A small statement, of which there were only 13 to 37 | 125 | 359, 525 | 372, 392 | 560, 592 | 614, 1,346 |
| R4, a look-up | 8 | 45, 236 | 42, 164 | 54, 189 | 45, 212 |
| R1, totals | 12 | 64, 748 | 79, 1,056 | 198, 1,349 | 568, 3,371 |
| R2, a day by symbol | 12 | 534, 2,284 | 472, 1,270 | 772, 3,979 | 13,230, 27,525 |
| R3, netting | 25 | 756, 2,322 | 604, 2,013 | 1,494, 5,472 | 7,336, 26,280 |
| R5, an account | 12 | 278, 865 | 209, 579 | 424, 3,033 | 8,520, 15,278 |

**The machines still mostly wait.** The load takes 2.06 times its limit. No request is within twice its own.

## Every step

The readers are the active ones. The report is the one that fared worst.

| Machines | Build | Rows in the table | Step | Rows in time | Reports in time | |
|---|---|---|---|---|---|---|
| 60 | 6bff118f | None | Cold, 30 readers | 100% | 92% of R3 | |
| | | 25 million | 3,000 readers, ten times their share | 68% | 8% of R3 | One keeper had all four projections. This was the small copy of the full size's rush. |
| | 95fa18fc | 2.1 billion | 300 readers; then 3,000 | 100%; 41% | 89% of R3; 6% | Tops filled netting's keepers |
| | 22dc99b6 | 2.1 billion | After a restart of all | 89.8% | All | Key filters took a fifth of each core |
| | | | 300 readers | 100% | 84% of R3 | |
| | | | The leader killed; its zone cut off for 25 s | 99.98%; 98.7% | 94% of R3; 90% | Two elections each |
| | c368c4c1 | 4 billion | After a restart; 30 readers; 300 | 100% each | 6%, 54% and 58% of R3 | Netting was forgotten, since the disks were over 80% full |
| | | | The leader's zone cut off | 98.9% | 65% of R2 | Rows were late only after its return |
| | | None | Cold | 100% | All | **Held** |
| | 5814e674 | 2 billion | Within a minute of a restart, beside the promise checker | 81% | 29% of R3 | |
| | | | Right after that, 300 readers | 100% | 23% of R3 | One keeper was making runs anew. Not traced. |
| | | | Warm, 300 readers | 100% | All | **Held.** Each p99 of its last quarter was under 0.8 s. |
| | | | The leader killed | 100% | All | **Held.** The watermark stood for 1.2 s. |
| | | | The leader's zone cut off | 99.7% | All | The watermark stood for 3.3 s |
| | | | After a restart of all | 99.997% | 11 of 12 R3, 48 of 49 R2 | |
| 200 | f3955352 | None | A third: cold; then 1,000 readers | 100% | All | **Both held** |
| | | 0.1 billion | The whole rush | 47% | 25% of R3 | Readers turned to scans |
| | f295f92a | 3.1 billion | A third's rush, after a restart | 100% | 67% of R3 | Three slow keepers were full |
| | | | The whole main job | 100% | 79% of R2 | The same |
| 431 | c7d44e09 | None | Cold | 97.1% | 53% of R3 | Reports scanned while their projections were made |
| | 947c711c | 16.4 billion | The first rows after a restart, beside the promise checker | 77% | 12% of R3 | It collapsed. Six of the checker's reads got no answer in 20 s, which breaks its promise of no error without a fault. |
| | | | Warm, 300 readers | 100% | All | **Held** |
| | | | The first rush | 77% | 19% of R3 | It collapsed after 15 s |
| | | | 1,000 readers | 100% | All | **Held** |
| | | | The second rush | 99.7% | 97.3% of R3 | |
| | | | The leader's zone cut off for 25 s | 48% | 72% of R3 | The watermark stood for 7.7 s, and the heaviest feed fell 42 s behind. Some of the machines' own tunnels stayed broken after the cut. |
| | | 17.1 billion | 15 M rows/s for 10 s | 15% | 4% of R2 | It took 18 s |

The promise checker found no broken promise in the steps with a fault. A leader's death on 431 machines, the replay, the heavy queries and `verify` did not run. No step was repeated three times.

## What was changed

Each entry has its options and its own figures: [split steps and slices](split-steps.md), [full keepers](full-keepers.md), [the leader's work](leaders-work.md), [slow acknowledgements](slow-acknowledgements.md), [a lost zone](lost-zone-under-load.md) and [cold nodes](cold-nodes-on-one-core.md).
They landed together, so the steps above do not show what each gains alone. `SCHED_BATCH` on all 60 machines changed nothing: the nodes took 22.4% of a core before and 21.7% after.

## What stands in the way

1. **A keeper that is over 5 s behind leaves the split steps,** and asks every holder by itself. With 96 slices that fills the holders of new rows, so all others fall behind too, and so do jobs that follow the table.
   From the first rush's start to its collapse, split steps fell from 273 to 19 a second, shared ones rose from 3 to 27, and refused reads from 129 to 1,112. The second rush stayed below that edge, with 418 split steps.
   `LateKeeperTest.keepersThatAreFurtherBehindDoSoToo` shows the switch on 36 simulated nodes. Whole stretches are the same for all slices, so splitters could serve those that are behind as well.
2. **Every R2 and R3 waits for the slowest of its keepers, and for a step,** even for a past day. The rush is 3,200 reads of slices a second, and 64% of the cores idled in the held run.
3. **Cold nodes.** On 431 machines, both steps that met uncompiled code for new rows missed, with compilers at 9% of all cores and up to 17% of a slow one. Marks of full nodes also moved keepers about while projections caught up: 61 within five minutes of the start.
4. **Making a projection reads the rows once for each slice.** That took a third of the nodes' time in the load, and netting still followed only a third of its rate.
5. **A lost zone on 431 machines was not traced.** The next leader was a slow machine with no idle time. Which voter leads is chance.
6. **A tenth with `random` keys leaves netting no room on disks of 24 GB.** It takes 1.5 GB on each keeper, and 2.7 to 5 GB were free, so the budget of disk forgot it.
