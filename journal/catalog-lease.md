# Writes share a recent read of the catalog

A write needs the tables and roles as they were when it arrived, which took one linearizable read for each transaction.
[Trusting an old catalog](front-door.md) failed a test, and [gathering the reads](acknowledgement-tail.md) cost latency.
`CatalogLease` lets a node's writes reuse a read that began within 20 ms, and holds a change's acknowledgement for 30 ms.

## What it gains

It was built on a run of five nodes with 200 feeds at 300,000 rows a second, on a shared machine, once for each option:

| Option | Cores in use |
|---|---|
| A read for each write | 9.68, of which links took 2.76; 82,000 wake-ups a second |
| Fewer threads for links and SQL | 8.85 |
| Longer rounds, and appends that linger for 14 ms | 7.14, but 8 ms more latency |
| **The lease** | 7.36, of which links took 1.30; 67,000 wake-ups a second |

A later check used three nodes and `pgbench` on 4 cores of a busy machine, in a memory-backed folder. Forty connections inserted single rows
through one node, after 20 s of warming up. The two builds ran alternately, the lease first.

| | With the lease | A read for each write |
|---|---|---|
| The nodes' CPU-s in 10 s, at 2,000 statements a second | 22.3, 22.4, 24.0 | 24.7, 23.8, 25.7 |
| Mean latency then, ms | 8.2, 8.8, 9.5 | 9.6, 8.8, 11.7 |
| Statements a second, unpaced for 6 s | 6,103, 4,202, 4,099 | 7,572, 5,123, 4,333 |

It saves 6 to 10% of the CPU at a paced rate. Unpaced it was slower in all three pairs, by less than the runs differ among
themselves, and the cause was not found. A node that takes fewer than 50 statements a second gains nothing.

## What rested on the clock, and no longer does

At first a machine that woke from a suspend could take a revoked role's write for the rest of its 20 ms. Now a write carries a check,
which its writer repeats whenever the catalog changes, and each report says how far the writer has followed the ledger. After
its 30 ms a change commits a fence, and an entry numbers no rows that were checked before the fence. A wrong clock can then
make a write fail that would have succeeded, and no more.

| Option | Why not |
|---|---|
| Drop the lease, and check only in the numbering entry | A statement is parsed against the table that its node knows. Sent just after a DROP and CREATE through another node, it would fail, and a COPY cannot be read twice. |
| Void a report at any change to the catalog, without a second entry | Each change would void all reports in flight, so a script of GRANTs would starve every feed. The fence comes 30 ms late, when writers have long reported again. |
| Have the change wait for every writer's confirmation | One call to each of 600 nodes for each change, and a paused node holds it up. |

These three were weighed on paper. The fence costs one small entry for each change, and one number in each report.

## A recent stamp stands for the read

On 600 machines a read takes longer than 20 ms, so the lease had always run out, and every statement waited for the voters before
its first byte. But each cut carries the leader's time. A node whose latest stamp is within the lease of its own clock has every
change that can have been acknowledged, at no cost. In a large cluster the lease is 200 ms, and a change waits 300.

A node whose clock is wrong by more than the lease finds no stamp recent, and reads as before. An idle cluster has no stamps, and
reads too. The gain by itself was not timed: on five nodes of a busy machine, a COPY was answered after 3 to 5 ms when it had to read, and after 1 when not.

Since 0.8.0 a small cluster has the longer lease too, and [a change asks its members](eager-feeds.md#what-was-built). A paused one holds it up for 300 ms at most.
