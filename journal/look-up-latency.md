# Where a look-up waits

## The problem

Under the full workload a look-up took 9 ms at the median and 54 to 81 ms at p99. The target is 10 ms at p99, and it is
still missed. A look-up takes a linearizable read of the ledger, asks a key shard, and fetches the row.

## The trace

A temporary build timed each step. Five nodes and the load on 12 cores of a shared machine, 560,000 rows a second with
the workload's readers, about 55% busy, one run for each row. Milliseconds; the last column is the client's, from about 950 look-ups.

| Set-up | Ledger read p99 | Key p99 | Remote row p99 | Young pauses p50, p99 | Remark p50 | Look-up p50, p99 |
|---|---|---|---|---|---|---|
| default | 9.8 | 7.2 | 10.4 | 6.3, 24 | 8.0 | 1.8, 26 |
| pause goal 8 ms; scans, freezing and compilers at nice 10 | 6.9 | 6.5 | 5.7 | 5.1, 14 | 8.8 | 1.8, 20 |
| the same threads and the index's at nice 5, with 30 ms slices | 10.5 | 5.9 | 9.2 | 7.3, 27 | 9.5 | 2.1, 26 |
| pause goal 8 ms, no class unloading in marking | 10.2 | 7.4 | 10.5 | 5.3, 27 | 1.0 | 2.4, 32 |
| ZGC; scans, freezing and compilers at nice 10 | 5.0 | 4.9 | 5.9 | | | 2.2, 17 |

Every step's median is 0.6 ms or less, a row from the node's own copy takes about 1 ms at p99 (from a log or a segment), and waiting for the
ledger's entry to be applied adds nothing. So no queue of ours is the cause. Each step that involves another node has the same
tail. A node is paused for 0.6 to 0.8% of the time, and a look-up depends on about four, so the slowest 1% are those that met a
pause. With ZGC a tail of 5 ms a step remains, which I take to be waiting for a core but did not show. ZGC cost 3% more CPU
than the default run, which is within the spread between runs, and was not adopted.

What helped was doing less: totals and fewer workers took the same figure from 48 and 55 ms, in earlier runs at 400,000 rows a second,
to these. Other changes to ingest came between those runs too.

## Lower priority for scans: tried and dropped

Three nodes on 8 cores, 400,000 rows a second, and 64 readers that pause 10 ms, so the cores are saturated. One run each.

| Scan threads a node | Look-ups served | Look-up p50, p99 | Due to acknowledged p50, p99 |
|---|---|---|---|
| 4, the default | 5,724 | 9.6, 68 | 144, 343 |
| 8 at nice 10 | 4,405 | 7.0, 112 | 157, 470 |
| 4 at nice 10 | 3,644 | 4.6, 57 | 78, 228 |
| 2 | 3,392 | 6.2, 45 | 87, 191 |

The rate was held in all four. Fewer threads do all that a lower priority does. More threads at a low priority are worse than
either, probably because a collection has to wait for each of them to get a core. And with 20 cold nodes on 8 cores, niced scans made
the reader that checks the 5 s promise wait 15 to 35 s, against 4.5 s. `read.threads` remains the way to favour ingest.
