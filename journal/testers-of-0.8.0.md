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

Nine were followed later, on a real node with MinIO, and all repeated. Eight are mended: see [sinks at a swap](bugs/sinks-lose-rows-at-a-swap.md), [their targets' positions](bugs/sink-trusts-its-targets-position.md),
[shifted values](bugs/block-shifts-values-after-a-drop.md), [positions](bugs/shifted-first-row-passes-as-the-end.md), [widening](bugs/widening-changes-a-view.md), [the bucket](bugs/bucket-losses-are-forgotten.md) and [`RETURNING`](bugs/returning-fails-after-a-rename.md).
Of the bucket's three, the race was shown only by a test that holds a proposal back.

The other is `_differs`. It is false for a resend that differs only in a column which its own transaction drops, and true if it differs in any other. That is [as designed](changed-columns.md#a-dropped-column-keeps-its-place):
no watermark shows both that resend and that column. The manual's "when the resend came" had misled the tester's model, and is now exact. `ChangedColumnsTest.aResendIsNotCompared…` holds it. The tester's own run was not replayed.

These would cost time or refuse work:

- A rename in a transaction that also stores rows in the table counts as a swap, so a job that follows it by its new name has to start again.
- At `1g`, an eighth Kafka sink gets no memory. A paused sink of a quiet table may stop for expired rows that never existed.
- Look-ups took 14 s while indexes were made, in one crowded run. One read of `_differs` was refused after nodes were wiped, and did not repeat.

Not tried: real saved memory, wrong clocks, loss of power, projections of several slices, SeaweedFS, sinks with Avro, SASL or several brokers, and damage to nested Parquet columns.

## Five more testers

Three (models) each had an hour with e87d3d56, and two then tried to break the fixes.

| Part | Finds | Of those, lost rows or wrong answers |
|---|---|---|
| The core: recorded clients on 5 to 34 nodes, projections, swaps | 5 | 5, all in swaps |
| The operator's tools and upgrades | 3 | 2 |
| Clients, Kafka and small heaps | 6 | 2 |
| The fixes of disks, members and keepers | 4 | 3, each caused by a fix |
| The fixes of swaps, sinks, backups and crashes | 12 | 6. Five others were new refusals. |

Recorded histories under faults again showed nothing, with a minority's clocks wrong too. A history with *two* swapping clients showed the first loss in swaps. The check of copies has now been mended in four rounds: it infers intent from names, and each inference has had a case against it.

Leads that are left:

- Nodes of `256m` took 15 to 55 s to go idle after the last client, and those of `2g` up to 25 s. Many queries were refused for a full heap, and one timeout of 1.6 s took 11 s.
- Checkpoints stalled for over 45 s after 80 quick changes of the storage.
- A view of `latest` stood for two minutes with very small runs, while other tables took millions of numbers.
- A side table that has caught up, and is merged into a copy again, may still raise that copy's link too far. This is from reading.
- Not tried: most clocks wrong, keepers over a minute late, giving keys up on real nodes after accepted damage, a bucket beside stubs that were made from logs, and Iceberg sinks after going back.
