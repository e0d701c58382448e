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

## What rests on the clock

The design allows safety no clock, so each use of an old catalog was followed through.

| The node has missed | What happens |
|---|---|
| DROP, or DROP and CREATE of one name | Rows carry the old table's id. The drop closed its extents, so the ledger numbers none of them, and the write fails. No clock is involved. |
| ADD COLUMN | A named column is looked for again after a read. A surplus value or an unknown JSON field is an error. |
| GRANT | A refusal is checked again after a read. |
| REVOKE or DROP ROLE | The write is stored. |

The lease runs on the monotonic clock from the read's start, so a paused process or a jump of the wall clock cannot stretch it.
`JdbcTest` pauses a node through a replacement and through a revocation. Two gaps remain:

- A suspended machine's monotonic clock stops. It wakes with the rest of its 20 ms, in which a revoked role can write. That role
  could as well have kept a COPY open, since rights are checked when a statement begins.
- A change can be seen before it is acknowledged, by a query. A write through a lagging node within those 20 ms can
  then fail, as in the first two rows above. A statement that `IF [NOT] EXISTS` skips waits as a change does.

Neither loses an acknowledged row or changes an answer, so the lease stays.
