# What seven testers found in 0.8.0, and the leads that are left

The work after c6ed313f had met no tester who did not know it. Three testers (models) each had about an hour with it, on real processes. Four more then read the fixes and tried to break them.
Each find has its page in [bugs](bugs/README.md), or a row in the [known issues](../docs/known-issues.md).

| Part | Finds | Of those, lost rows, wrong answers or leaks |
|---|---|---|
| The bucket, cold rows and restores | 6 | 2 |
| Recorded clients under faults, with indexes and learning | 7 | 5 |
| Changed columns, sinks and logins | 16 | 9 |
| The fixes of input | 15 | 9 |
| The fixes of swaps, positions, sinks and levels | 12 | 7 |
| The fixes of keepers and memory | 4 | 0 |
| The fixes of the bucket | 3 | 1 |

Two pairs of finds were the same bug. Most of the first three groups' lay where two new features meet: a column that changes beside a statement, a swap or a sink. Recorded histories under faults alone showed nothing.
Three fixes caused a worse bug than they mended, and were changed or undone: [a newer Parquet library](bugs/parquet-damage-loads.md), [keeping dropped tables for a checkpoint](bugs/dropped-tables-stop-checkpoints.md), and [not waiting for a newcomer](bugs/failed-join-blocks-a-restart.md).

## Leads that nobody has followed

These could lose rows or give a wrong answer:

- After all nodes are put back to copies, a sink that is made again takes the target's position from the lost history once the watermark has passed it (`SinkRun.first`).
- An Iceberg table that another engine rolls back keeps its position.
- A swap by `DROP TABLE` gives its sink no `start`.
- A positional INSERT in a block that has read uses today's columns, so values shift after another connection's `DROP` and `ADD`. Seen once.
- One `_differs` was false where a model had true, probably for a resend and a `DROP COLUMN` in one transaction.
- `max` over `min(_seq + n)` passes the check of positions.
- A known loss in the bucket is forgotten by setting another storage and then the first again. A lost tail whose extent has frozen as a stub is never checked. `letRowsExpire` names no storage, and may race `SET STORAGE`.
- Widening `integer` to `bigint` changes a view's `sum(a) / 2` from 5 to 5.5, with no notice.

These would cost time or refuse work:

- `ALTER TABLE r RENAME TO s; INSERT INTO s ... RETURNING` in one string stores the rows, and then fails with `22023`.
- At `1g`, an eighth Kafka sink gets no memory. A paused sink of a quiet table may stop for expired rows that never existed.
- Look-ups took 14 s while indexes were made, in one crowded run. One read of `_differs` was refused after nodes were wiped, and did not repeat.

Not tried: real saved memory, wrong clocks, loss of power, projections of several slices, SeaweedFS, sinks with Avro, SASL or several brokers, and damage to nested Parquet columns.
