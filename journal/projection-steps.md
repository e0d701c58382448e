# How keepers keep projections up to date

A report has to cost the same whatever the size of the history, and be answered at its reader's own watermark while rows arrive at 1.5 million a second.
[The keepers of 0.7.0](materialized-views.md) could not do that:

| Then | Why it had to change |
|---|---|
| Each keeper of each view ran its own query of the new rows | Messages grew with the views, and reports were to have four or more. |
| A reader moved to the keeper's later watermark | One that calls `watermark()`, or is in a block, could not, and scanned the gap. |
| The second keeper stepped by itself every 20 s | One such step took 7.4 s under load, and a reader had to wait for it when the first keeper failed. |
| Each move of the floor had the view made anew | With `retention` that is a scan of all history every hour. |
| Blocking threads | The simulator could not run them. |

A **run** holds what one slice's groups gained between two watermarks. It follows from the definition, the slice, its span and the ledger's history, and from nothing else.
So keepers need no agreement, any of them may compute or copy any run, and losing one costs only time.

## Two kinds of step

| | Shared step | Long step |
|---|---|---|
| Holders send | The new rows, with the columns that any projection reads, less those of other slices | Partial groups of one projection, from their totals where those serve |
| Used | While a slice is read and lacks at most about 500,000 numbers | To make a slice, to catch up, every 2 s while nobody reads, and for a reader's gap |
| Messages | The same for any number of projections | For each projection |

The options for the shared step were weighed on paper, and only the last was built.

| Option | Against |
|---|---|
| A read for each projection, with the cut as a further key | Messages grow with the projections. |
| Holders compute all projections in one pass, and send tagged groups | A new kind of fragment, sink and relay merge, and an error has to be pinned on one projection. A round hardly shrinks: at full size a holder group has about 2,600 rows of it, which make about 1,300 accounts. |
| **Holders send rows, and the keeper aggregates** | An unsliced projection's keeper receives every new row: about 90 MB/s at 1.5 million a second. |

Two rules limit that. Holders test the hash of the leading key, so a slice's keeper gets only its share, unless that key can fail or depends on the time zone.
And a projection whose last long step had under one group for four rows takes rounds of 65,536 numbers or more by long steps, side by side.
At full size that should hold for totals and narrowly for a day's symbols, but not for accounts, which need slices there. None of this was run at that size.

An expression that fails in a shared step takes only its own slice out. That goes on by long steps, which evaluate as a scan does and so decide whether the error is real.

### What its messages cost

`StepMessagesTest`: 40 simulated nodes, 200 feeds, 11 rounds a second, and 50 reads a second through all nodes. Each hop counts, and the reads' own messages are included.

| Projections | Messages a second | Added |
|---|---|---|
| None | 29,302 | |
| One, read | 30,049 | 2.5% |
| Six, read | 30,105 | 2.7% |
| Six, unread | 29,407 | 0.4% |

The fear had been that steps double the messages of a round. The median reader did not wait at all, since a slice that is being read also steps unasked, after 100 ms or 32,768 numbers.

### Cuts

A step ends a run at each watermark that a reader may yet ask for. A run for every round would be up to a thousand a second on a quiet day.
Only the watermarks of waiting readers would be too few: under load a reader comes long after it took its watermark, misses, and makes more work.
So a keeper measures how old its readers' watermarks are, and cuts at those up to twice as old, from 20 ms to 5 s. A reader that misses gets a long step of its gap.

For `latest`, the key shards say which row superseded each. A row is added at the cut of its own number and subtracted at that of its successor. One that comes and goes between two cuts is never evaluated.

### What a row costs

One node on 4 busy cores, under a profiler, 300,000 rows a second, the benchmark's four learnt projections, 20 s of one run:

| | CPU µs a row |
|---|---|
| Shared steps, all four projections | 1.0, of which interning text keys is over a third |
| Merges | 1.1 |
| The keeper's loop | 0.05 |

At first each step waited for the one before. One projection's share of a step runs on one thread, so netting would have held up every other report, and set a ceiling near 2 million rows a second.
Now the next step reads while up to two earlier ones compute, and runs are added in order.

### The rush missed its targets

An idle 32-core machine, 5 nodes with their folders in memory, 1.5 million rows a second and 3,000 active readers for 38 s from a cold start. All four projections were learnt, netting's too.
About 20 s into the rush the first keeper was paused for 5 s, or killed. The two columns differ in both respects, so the last row compares them only roughly. Each has three runs, and every checked answer was right.

| | One step at a time, keeper paused | Up to three, keeper killed |
|---|---|---|
| Steps, merges and copies before the fault, CPU µs a row | 2.1, 3.4, 3.5 | 1.6, 4.2, 3.2 |
| The slowest of one session's R5s in the 6 s around the fault | 0.9, 3.0, 2.0 s | 1.5, 1.7, 0.5 s |
| R5's median over the whole run | 3.0, 3.4, 1.8 s | 2.4, 0.8, 0.15 s |

The aims were 2 µs a row, steps of 10 ms, and no report over 2 s at a fault. In five of the six runs R5 took seconds before any fault. The first keeper made only one to four shared steps a second there.
Its threads spent up to four cores on netting's steps and as many on its top groups. The code showed two ways for R5 to wait behind that:

- Threads were given out in the order of arrival. Now the projection with the fewest goes next, and one with none gets a thread at once.
- A shared step began where its hindmost slice ended, so one that lagged held up all. Now only slices within about 65,000 numbers of each other share a step, and each has its own limit of three.

These two changes have not been timed in the rush.

What is left to do: spread a table's first keepers over its three, since one node now does all steps and all reads; intern a step's text keys once for all projections;
and make a table's new projections by one scan, since each opens every segment. The first and the last were [later measured, and left](projections.md#not-built).

## Making a slice

The rows are halved by their numbers until a piece has about 4 million, and up to four pieces are made side by side. Later pieces are larger if the first made few groups, and all are if a learnt one is estimated to be small.
Numbers alone would not do, since all tables share them and a restore skips 2^43. All have normal priority, since [high starved other queries](bugs/late-rows-on-four-cores.md).
A reader never waits for a slice that is being made, or that lacks over 8 million numbers. It is refused at once, and scans.

A slice of `latest` is made in one piece, since pieces would each have to subtract what the later ones amend.

## Standbys

Each second the other two keepers list their runs to the first, and get those that they lack. They compute only when they are read, or when no keeper before them answers without an error.
A keeper that is far behind asks all others first, so a successor or an emptied node copies too.

| Option | Why not |
|---|---|
| All three step | Three times the scans and the CPU. |
| Copy only what is new, and merge by oneself | The giver has soon merged across the taker's end. |
| Copy files | Damage would spread unseen, and recent runs are not files. |

Copying everything had a flaw, found by reading: new runs waited behind the copy of a large merged one, on both standbys at once. A run of over 262,144 groups is now named and not sent, if the taker has its parts, and the taker repeats that merge.
Standbys have since [stopped merging, and copy packed blocks](projection-sizes.md#what-a-row-costs).

## Where it meets the rest

| | What happens |
|---|---|
| Amendments | `latest` subtracts, as above. An outvoted key shard gives its slices new names, so they are made anew. |
| Expiry | Runs of winners below the floor are dropped, and the one that straddles it is computed again while readers wait. `latest` subtracts the expired rows, and is made anew only if their files have gone first. |
| Closing | Nothing, since it changes no row. If spent keys have taken the versions that a step of `latest` needs, the slice is made anew. |
| Swaps | A projection follows its table's id, not its name. |
| Changed columns | The next step is a long one, which binds the aggregate to the table as it then is. |
| The past | A watermark at which a run ends, or lately did, is exact. Any other gets the runs below it and a long step of the gap. One inside the first run, or from before the floor moved, is refused, and scanned. |
| Rights | The coordinator checks them. A keeper reports only an error's SQLSTATE, since the message could show a row. |
| Backup and restore | No run is saved. Nothing is kept during a restore, and all is made anew after it. |
| A restart | Runs become files within about 10 s, and the rest is copied or computed. A file from a history that the ledger has lost is deleted. |
| A full disk | The slice stays behind and shows the error, and its readers go to another keeper or scan. No run is written into the room that is kept for rows. |
| A wrong clock | Only monotonic time is read, and it decides only when work is done. |
| Half upgraded | New nodes keep nothing and scan until `FINALIZE`, and refuse the calls of 0.7.0, which then asks its other keeper or scans. So a view is as slow as its query meanwhile. Tried on three nodes, node by node and back: every answer was right. |

## Checks

From seed 3,000,000 on, the simulator keeps five projections of a table that is amended and expires: sliced and not, of winners and of `latest`, two of which fail on rare rows.
Readers ask any keeper, at the newest watermark or an earlier one, and each answer is compared with a scan. Besides the usual faults, any keeper is paused, killed, or has its files damaged or deleted.
About 300 seeds have passed, with some 150 answers compared in each. No run there is large enough to be copied in several pieces, which `MaterializedClusterTest` does on real processes.
That expiry spares the older runs of winners is checked only for its answers, and not for its cost.

It missed one wrong answer, which a tester found before any release. A reader's gap was tested against the reader's condition in the projection's time zone, and the simulator's readers have no conditions.
