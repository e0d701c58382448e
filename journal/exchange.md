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

## Whom to leave out

A `GROUP BY` failed with "the node is still starting" on a healthy node. A starting node refuses at once, but it is neither
down in the ledger nor suspected by the network, so all four attempts chose it again. Blaming the node that returned the error
would be wrong too: a healthy node fails when one that it fetches from does. So after a failure the coordinator asks every node of
the job whether it is ready, and leaves out those that do not say so within a second. Two failures with nobody to blame, as in a partial
partition, make it work alone, reading through the ordinary retries of a read. That path was checked by forcing it for
one oracle seed (626 same answers); no test makes a real partial partition. A worker also applies the plan's ledger entry first, or a
node that is catching up could report a new table as dropped.

## Unions, and joins that need no shuffle

A union of scans now stays open: whatever works row by row is copied onto each branch, and each branch is a stage of the same
shuffle. Breaks found by `UNION ALL ... GROUP BY id` over 20 million rows went from 2,531 ms to 273.

A scalar subquery was a join without an equality, so `WHERE total > (SELECT avg(total) ...)` sent the whole table to the
coordinator. One row now becomes constants in the scan. With more rows, the large side is shuffled to the small one rather than joined on the
holders, since a holder's turn cannot stop in the middle of a batch, and one batch can make 4,096 times the small side's rows.

Sides of up to a million rows are broadcast, with one table for all of a holder's threads: `IN (subquery)` of 83,000 keys went from
132 ms to 54. The first version did this for any join. Holders keep nothing, so each 2 MB page of an export would
have carried the side and built its table again; that was found by reading, and it is now done only under an aggregate.
Sending 51,000 keys through the key index was a mistake of the old rule: 232 ms, against 53 for a scan. The index is now
used for up to a thousandth of the table, and a longer list becomes a range.

Buckets of 50,000 rows were tried again, on a busy machine: two joins were about a quarter faster, two aggregates 9 and 20% slower, and
a join on text the same. They stay at 200,000.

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

[Heavy queries](heavy-queries.md) lifted the limits of 32 nodes and 256 buckets. One very common key lands on one thread. The
exchange blocks on real threads, so the simulator does not cover it, and it has run on no more than 3 nodes
in tests. A client that pauses for over 20 s lets the nodes drop their output, and the rest is computed again.
