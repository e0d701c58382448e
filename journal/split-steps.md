# A large cluster splits its new groups once, and a late keeper makes no more work

[On 600 machines](projections-on-many-machines.md), R2, R3 and R5 took 7 to 13 s at the median in the rush. 14 machines were full while the median was two-thirds idle.

## What the rush asks

1.5 million rows and three cuts a second, 35 to 112 holder groups with new rows, and 90 R2, 30 R3 and 90 R5 a second. The cores are worked out for those slow machines, with 10 ns for a byte in their tunnel. They were not measured.

| | Before | Now | The least |
|---|---|---|---|
| Netting's requests to holders, a second | 64 slices × 3 × 112 = 21,500 | About 380, and 3,100 to splitters | 336 |
| How often holders read each new row for it | 64 times | Once | Once |
| R3's test for a closed day, requests a second | 3,400 | None | None |
| What R5's keeper takes in | All rows, 90 MB/s, or 570,000 groups a second: 0.6 to 0.9 cores | 27,000 groups a second on each of 16 | |
| R2's answers, on its keeper | 90 × 400 kB: 0.9 cores | 90 × 25 kB on each of 16 | |

R2 and R5 shared one keeper with R1, so that node needed about two cores. The cluster as a whole needs about 15 for all four.

## Steps

| Option | Outcome |
|---|---|
| One read for all cuts of a step, by each slice | A third of the requests, and only by making steps take a second. Holders still read each row once for each slice. Built, for keepers that are behind. |
| Holders split their rows by slice, and keep the parts | Spares the scans, but each slice still asks each group. Not built. |
| A few nodes each take some extents, for all slices | Two of them would have to agree on the extents, or a row counts twice. Not built. |
| One node takes a whole cut | 30 MB in and out of one core: about a second. Not built. |
| One node tells readers which days have changed | No use for R5 or the growing day, which decide the p99. Not built. |
| **Stretches of 32,768 numbers are dealt round the standbys** | A stretch lies in few extents, so the holders get hardly more requests than for one slice. Its groups follow from its numbers, so nothing is agreed and a lost splitter costs only time. |

All slices cut at every watermark, so they ask for the same intervals without talking to each other. A standby that is raced gets what the splitters already have.
The coordinator's test for a closed day is off on the overlay. It asked every holder for each reader, and with R2 in slices it would have cost more than all steps.

`StepMessagesTest`, messages a second that a projection adds on 40 simulated nodes. About 1,000 of the second row are the readers' own.

| | Before | After |
|---|---|---|
| One slice, read 50 times a second | 552 | 562 |
| 16 slices, read 30 times | 6,769 | 2,029 |
| 16 slices, read twice | 1,284 | 1,027 |

The last row had to be under a third of the second. Both fell, and it no longer is, so the test now bounds it by three times the first: 1,686 messages, where it allowed 2,256.

**The cost.** A step has two more hops, and groups are sorted twice. Sliced projections no longer share a read with each other. Unread slices, and those of `latest`, step as before.

## Slices

A projection's cost was judged when it was learnt, at that hour's rate and without its readers. It took four times the slices to replace it, which one core's measured work can never call for.
And each successor read all history again: on 60 machines netting was made with 1, 4 and 16 slices during one bulk load, which fell from 3 to 1 million rows a second.

| Option | Outcome |
|---|---|
| Count the cost of reads, and make a successor | It comes minutes after the rush. Not built. |
| Divide the old keepers' runs by hash | No scan, but one keeper sends all of its gigabytes, and it is a new kind of copy. Not built. |
| **Slices by the number of machines, from the start** | R2 and R5 get 4 on 60 machines and 16 from 192 on. Netting gets 16, 32 and 64 on 60, 200 and 600. |

The first rule had a slice for each 24 machines. The rush on 60 showed all four projections on one keeper, so it became 12, and each projection has another of its three keepers go first.
A successor is now made when half of a projection would need more slices. That is the old rule, but it also holds where 64 is the most.
Making a projection reads the table once for each slice, so R2 and R5 now cost the holders up to 16 times as much to make.

Two slices of 16 never had builders on 60 machines. Their share of the nodes came to two, less the keeper itself or a lagging one, and it had to be more than the keeper's two threads.
Now all get as many, and one core counts as one. That cannot be why one keeper of 32 had none on 600 machines, where each had 15. **That cause is not known.**

## What 60 machines showed

150,000 rows a second, one run each. The first build is from before this entry. The second has split steps and the slices, and 2.1 billion rows where the first had 25 million.

| p50, p99 in s | R1 | R2 | R3 | R5 |
|---|---|---|---|---|
| 6bff118f, 3,000 active readers | 15, 54 | 11, 69 | 16, 64 | 8.8, 65 |
| 95fa18fc, 300 active, its last quarter | 0.16, 0.52 | 0.27, 0.69 | 2.6, 7.3 | 0.20, 0.72 |
| 95fa18fc, 3,000 active | 5.0, 32 | 13, 40 | 24, 44 | 7.8, 39 |

**Past days were not closed.** A netting keeper spent 70 ms on each top, and its profile showed surveys. The first guess was that remembered answers were missed.
But the load had been cut short, so the feeds stood on different days, and each added to its own. Late rows do the same to any table. A day's bounds and excerpts take about 500 kB, and a keeper of 2 GB had 3.6 MB for them.

| Option | Outcome |
|---|---|
| More memory, or bounds stored with the runs | 25 to 50 MB, and by an estimate 5 ms a search even then. Not built. |
| Keep each day's top up to date in the steps | The bound of all other groups creeps up by the largest trade of each step. Not built. |
| **A front: the 400 highest groups of the older runs, and one bound for the rest** | About 45 kB a day. Only the newer runs are surveyed. Where it cannot decide, the full search does. |

`winnow bench runs`, changed to keep eight days of 50 million rows in one slice of 16 with 6 MB, and to ask for any day twice a step. Mean CPU ms for a top 100, one run each:

| New rows a second in each day | Before | A front, with rounds that widen fourfold | With rounds of one width |
|---|---|---|---|
| 6,000 | 17 | 13 | 2.5 |
| 30,000 | 19 to 25 | 18 to 23 | 4.4 |

The first try failed three times in four. A few of the hundred highest bounds prove empty, so its second round took 400 cells and passed the end of the front.
A day's first reader still pays a survey: 25 ms here, and about 70 there.

**Overload became more work.** Tops filled the first keepers. Readers raced the standbys, which had neither the bounds nor runs that ended at their watermarks: 17 gaps a second, each a read of all holders.
Steps then fell from 75 to 18 a second, readers gave up after 3.5 s, and 63 scans a second took the other reports down too.

| Change | Test |
|---|---|
| Before it races a keeper, a reader asks whether that has its read and has lately answered another. It asks at doubling intervals. | `KeeperRetriesTest` |
| Readers wait for as long as the scans of all who wait would take, and up to 45 s for a large table. | None |
| A keeper that is behind reads all cuts at once: 8 requests where it made 76, for 17 cuts. | `LateKeeperTest` |
| A standby that is far behind goes on copying, and does not step too. | `LateKeeperTest` |
| A reader needs no gap if the run across its watermark has none of its days. | `ClosedDaysTest` |
| A busy keeper says so a quarter as often in a large cluster. It had sent 288 such messages a second. | None |
| [Merged rows leave room for new runs.](bugs/merges-filled-a-keeper.md) | `RunStackTest` |

`Busy` could not serve for the first: it tells the reader that its own work may have ended the keeper, so the next is asked for stored rows only.
Ranking the threads of steps above those of tops was not tried. Steps need little of a core, and were late because the scans had filled all.

## What 200 machines showed

One run each, with venue keys. R2 and R5 had 16 slices, and netting 32.

| p50, p99 in s | R1 | R2 | R3 | R5 |
|---|---|---|---|---|
| f3955352, a new table, 500,000 rows a second, 1,000 active readers | 0.03, 0.15 | 0.15, 1.3 | 0.27, 0.76 | 0.07, 0.53 |
| f295f92a, 3.1 billion rows, 1.5 million a second, 300 active | 0.08, 0.53 | 4.3, 8.2 | 2.1, 10 | 0.94, 2.4 |

The first held. The full job on that new table did not: queues grew on a dozen keepers, and after 20 s readers scanned, since a small table's scan looked cheap. A large cluster's readers now wait four times as long at least.

**One slow machine set the pace of the second.** It had no idle time, and a first keeper there made 0.3 steps a second. Every R2 needs every slice. Its readers did race the standby, but each of 200 coordinators waited some seconds first.
By then the standby had merged the run that ended at their watermark, so they got gaps. And any slow splitter delays every step, since a cut has 16 stretches.

| Option | Outcome |
|---|---|
| A slow keeper refuses | If the standbys refuse too, the reader scans. Not built. |
| **It warns its readers, who then ask the second keeper too** | Nothing is refused. If all keepers are slow, two do the work where one did. |
| **A splitter that another has outrun is gone round for 30 s** | Each keeper finds that out once, and all turn to the same next one. |

These three changes were tested only in the simulator. A read of a past day still waits for a step: knowing that the day is unchanged takes the same calls to the splitters.

## Late keepers

On 431 machines [the rush collapsed](bugs/late-keepers-asked-all-holders.md), since a slice that was 5 s late left these steps. The costs below are worked out, not measured: about 90 ns a row for one slice's own scan, and 1.5 µs for a splitter's read of all groups.

| Option | Outcome |
|---|---|
| Keepers remember the watermarks for longer, and go on asking for the same intervals | One that has missed a watermark asks for other intervals, and a late one makes a run for each watermark, which no reader wants. Not built. |
| **A splitter puts its answer together from the intervals that it has** | A late keeper cuts only where its readers wait. Only a piece that ends inside a known interval is read twice. |
| A splitter reads again what it has forgotten | Slices that lag by different times would each have all groups read, at over ten times the cost of their own scans. Not built. |
| **It refuses that, and forgets first what has been fetched** | One late slice of 64 is remembered for 64 times as long as all would be. Beyond that, it costs what it did before. |
| Slices that are ahead wait for the last | A dead one would stop all. Not built. |
| A keeper goes round the splitters that have failed | In overload each would choose others, so up to six would read a stretch. Not built. |
| Unread slices take split steps too | Their budget holds each back at other times, so few would find their parts. Those that were read in the last minute do. |

**On 200 machines, splitters read each row up to three times.** The three projections need 4.5 million numbers a second. They read 6.4 million in the warm main job, 9.9 million after a restart, and 14 million in the rush, with next to no shared steps. That is one run each.
The code before had no such meter, so it is not known how much of this it did too. A simulation of 36 nodes on slow cores and 8 slices found a cause. One run each, at two slownesses:

| | Reads of each number | A read's p95, s | Reads, on cores 1.4 times as slow | p95 there |
|---|---|---|---|---|
| As it was | 1.47 | 1.4 | 1.54 | 4.8 |
| No limit on a splitter's reads at once, which was the first guess | 1.47 | 1.4 | 1.58 | 4.7 |
| A late splitter is never raced | 0.99 | 1.9 | 1.05 | 6.0 |
| It is raced, and never gone round | 1.11 | 1.3 | 1.10 | 3.9 |
| It is not gone round if its answer comes within twice the time | 1.11 | 1.3 | 1.20 | 5.0 |
| **It is gone round once it has been outrun four times in a row** | 1.11 | 1.3 | 1.12 | 4.1 |

The slower cores were past their limit, and up to 58 of 200 reads had no answer when a run ended, and 42 with the chosen rule. Those times say little.
Under load any splitter is outrun by chance, and one such loss sent that slice to the next splitter for 30 s. Each slice decides alone, so both then read the same stretches. `SplitStepsTest.slicesAgreeOnTheirSplittersUnderLoad` counts the reads.
**The new rule has not run on many machines.** The simulation reached 1.5 reads and not 3, so races themselves may be the larger part there: any one of 32 keepers can start one, also while the splitter only waits for the holders. The next thing to try is to ask the splitter whether it is waiting, and race it only if it is not.

**Making a projection still reads the rows once for each slice.** Stretches do not suit it: 16 billion rows are half a million stretches, each with a call from every slice, and a stretch is too short for groups to meet. Netting has a group for every eight rows in long runs, and nearly one for each row in a stretch.
A builder that made all slices of an interval could take only a 64th of the rows for the same room on disk, so the keeper would again do most of the merging, which builders are there to spare it. It needs a shuffle in two stages. Not built.

**Marks of full nodes** came in the minute after the restart, mostly on machines whose compilers and rehearsal took a quarter of the core. By the code, they move no slice that is too far behind for readers. Nothing was changed.

## What is left

On 431 cold machines, a run from before those three changes took the full rate of rows into an empty table. Reports were late for 50 s. In the last quarter R2 took 0.5 s at the median and 2.1 at p99, R5 0.3 and 0.9, and R3 0.9 at the median.
In one window of that run keepers still took 20 long steps a second beside 219 split ones, and holders got at least 5,500 requests a second. No meter tells whether those slices were behind, or their splitters had failed.

Small clusters take no split steps. The cold start with 10,000 segments, on four cores and once each, had a longest wait of 28 s against 29 before, and a worst p99 in the last quarter of 225 ms against 297.
