# The tail of acknowledgements

The target is a p99 under 100 ms from a row being due to its acknowledgement, at 1.5 million rows a second on 5 nodes. The
feeds' own linger takes 50 ms of that, and a feed has one statement in flight, so a slow statement also delays the next.

All runs are single, on 12 cores of a machine whose disk other jobs were using, with
`winnow bench --rows 60M --rate 1.5M --keys venue --readers 0 --active 0`. Figures are from the last quarter.

| Build | p50 | p99 | Worst | CPU-s per M rows |
|---|---|---|---|---|
| 0.1.0 (54 M rows, under a profiler; the largest feed was still catching up from the cold start) | 95 | 703 | 784 | 6.1 |
| Blocks made as rows arrive ([packing-logs.md](packing-logs.md)) | 59 | 181 | 245 | 4.5 |
| The same, and files written behind | 55 | 92 | 136 | 5.3 |

The CPU figures of such short runs on a shared machine vary by as much as they differ here.

## Where a statement waits

A temporary patch logged the clock at each stage, for about 450 statements of over 5,000 rows. Mean and p99, in ms:

| Stage | Before writing behind | After |
|---|---|---|
| The linearizable read of the catalog | 1.4, 14 | 1.0, 6 |
| Receiving and parsing | 4.9, 15 | 4.9, 14 |
| Waiting to be sent | 1.8, 8 | 2.2, 8 |
| Durable on all holders | 8.4, **141** | 4.4, 27 |
| Numbered | 14.8, **58** | 13.7, 44 |
| Held for the judges' backlog | 1.5, 31 | 0.4, 16 |
| A log's fsync alone (p99 and worst) | 29, 148 | 12, 28 |

Garbage collection, the first suspect, paused for 24 ms at most. Creating a log took 1.4 ms on average, so preallocating
would gain nothing. The tail was in fsync, the logs' and the ledger's alike.

## Large fsyncs block small ones

A segment is 20 to 50 MB, and was written to the page cache and synced once. So were index runs and key logs. A small
program showed the effect: one thread writes 40 kB and syncs every 5 ms, while three each write a 30 MB file every 0.4 s.

| The large files are | The small fsync's p99 in ms, two runs |
|---|---|
| absent | 1.3, 3.5 |
| synced once at the end | 31.6, 29.9 |
| synced once, and deleted (the file system discards) | 29.5, 35.2 |
| synced every 2 MB | 3.1, 7.7 |

Growing the small file instead of overwriting it made almost no difference to the tail.

| Option | Verdict |
|---|---|
| Each writer syncs as it goes | Needs a change in every writer, and stalls the judging thread on the disk. |
| `sync_file_range` | Linux only, and the JDK does not give out a file's descriptor. |
| **A background thread syncs any named file that has 1 MB unsynced; at 3 MB the writer does** | Chosen: `WriteBehind`. |

An early fsync could swallow the one report of a lost write, so its failure was kept and failed every later `sync`.
Since 0.3.0 the thread calls `sync_file_range` after all, on a descriptor of its own, which spares the flush of the disk's cache.
[That loses no error](checked-assumptions.md#the-third-check-before-030).

**A mistake.** It also caught the index's newest runs, which are merged away within seconds and had never reached the disk.
The judging thread then synced each of them under the index's lock. They are now written with `writeLazily`.

## Writing behind in turns

`long` keys at 1.5 M rows/s write 660 to 730 MB/s. For each row and copy that is 56 bytes of log, 46 of segment, 30 of key log and
10 to 25 of runs. Packing logs further would save about 7, and was not built. The disk saw 1,250 to 1,950 cache flushes a second.

| Option | Result |
|---|---|
| Each writer calls `sync_file_range` itself, without taking turns | No gain |
| **One thread writes 1 MB of one file at a time, in turns** | With the disk capped at 420 MB/s and 750,000 rows/s, p99 fell from 2,365 to 884 ms, in one run each |

On a quiet disk, both the old and the new way held 90 million such rows. With other jobs reading the disk, neither did.

## Fewer reads of the catalog: built and removed

Each statement begins with a linearizable read, of four messages. Commit 87c8bdb let writers on a busy node wait 3 ms and
share one. In two runs back to back, with the tracing patch and a profiler:

| | CPU-s per M rows | Links' share | Due to acknowledged, p50 and p99 |
|---|---|---|---|
| A read at once | 5.69 | 18.2% | 53, 88 |
| Gathered for 3 ms | 5.56 | 15.7%, and 1% for the timer | 55, 98 |

Two percent of the CPU was not worth most of the margin under 100 ms. Dropping the read altogether would let a revoked role
write once more, and would fail a COPY that follows `ADD COLUMN` through another node. [A short lease](catalog-lease.md) came later.

## What is left

With the workload's readers, on 16 cores (72 M rows, under a profiler), p50 was 54 ms and p99 118 ms, at 6.6 CPU-s per million
rows. Logs' fsyncs were quick (p99 3.8 ms) and the longest collection took 43 ms. The other stages of that run were not traced.

At a paced rate, CPU goes to many small wake-ups rather than to rows. In the run without readers above, links took 18%, sessions
15% (of which 6 points were the scheduler of virtual threads), judging and its index 19%, compilers still 14% after 30 s,
clients' sockets 7%, freezing 7%, logs 4% and the writer 3%.
