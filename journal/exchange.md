# Shuffling between nodes without repeating a row

## The problem

Holders answer in pages and keep nothing, so everything above a scan ran on one thread of the coordinator.
Netting a day (5 million rows, over 2 million groups) took 1,400 ms that way, mostly in the last merge, and
a join of two large tables had to pass through one node's memory and disk. Spreading that work means that
nodes hold state, and a node that dies must still cost only a retry.

## Options

1. **Every worker scans everything and keeps its own hash range.** No state and trivial retries, but the
   scan and the hashing are repeated for each worker. Not built.
2. **Stream rows from scans to workers to the client.** The least latency, but a worker's output has no
   fixed order, so after a failure nobody can say which rows the client has had. Not built.
3. **Finish each stage before the next, and take the result a bucket at a time.** Built.

At one watermark the *set* of rows in a bucket is fixed. The coordinator takes a bucket whole before it
passes on any of it. After any failure it starts a new job on the healthy nodes, for the buckets not yet
taken. That repeats more work than re-running only the lost task, but there is one recovery path, and it is
the ordinary one. Output that a node no longer has is an error, never an empty bucket.

Two cases break "the set is fixed". Plans with `random()` below the shuffle are not shuffled. A middle
stage can number ties or round floats differently on a second run, and so send a row to another bucket;
with such a stage, all buckets come from one job.

`ExchangeTest` freezes a node, and then kills one, after a fifth of a join's rows have reached the client.
With every possible input shuffled, 3,414 queries were compared with PostgreSQL. The 8 that differed were
in float output and in ROLLUP with a constant key.

## When to shuffle

There are no statistics. The coordinator starts the plain way, and gives up after 262,144 rows or partial
groups. It remembers the plan's shape, without its constants, for five minutes, so only the first query of
a kind pays for the false start. A shape that was large once is shuffled even when it is small next time,
and then does not use the cache of partial aggregates.

Partial aggregation is not always a gain. For the netting keys it turned 5.2 million rows into 3.5 million
groups, and took 924 of the 1,783 ms of CPU (one thread, on a loaded machine). So a second trial counts the
rows in each partial group, and below 2 the rows are shuffled as they are.

A sort is shuffled by range. Its bounds come from the 2,048 rows that draw the lowest random numbers: a
fair sample that the existing top-N computes, whose highest draw also estimates the row count. Bounds from
the first rows read would have been free, and useless for a sort by time. Sorting 4 million rows with two
threads took 596 ms, against 1,039 ms on the coordinator's one.

## Many at once

32 large joins, sorts and aggregates over 4 million rows were sent at once to one node of 1 GB on 3 cores.
At first every one started at once: they took 79 s, and two failed, one for memory and one on a timeout.
Now a node works on four shares at a time, and output that is only waiting goes to disk once the pool is
two fifths full. The same 32 then took 19 s, and none failed. Each is one run, on a shared machine.

## Limits

Up to 32 nodes finish buckets, and there are at most 256. One very common key lands on one thread. The
exchange blocks on real threads, so the simulator does not cover it, and it has run on no more than 3 nodes
in tests. A client that pauses for over 20 s lets the nodes drop their output, and the rest is computed again.
