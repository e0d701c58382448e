# A pipelining feed escaped an acknowledged `SET DEFAULT` or `DROP COLUMN`

**Found by** a tester (a model) that checked a record of clients' requests.

**How it showed.** A feed had unanswered writes on a node that was paused. An admin changed a default, or dropped a column and added it again. Rows that the feed sent two seconds later got the old default, and their amounts went to the dropped column.

**Cause.** Behind unanswered writes a session skips the lease, and leaves the rest to the fence. These changes set none, since rows that were checked before them can still be stored. So only the lease's clock kept later writes from the old columns.

**Fix.** `LateWrites`. After such a change, every node is asked for a linearizable read, a second entry marks the change as settled, and a fence follows. A write whose table lacks a settled change gets `40001`, unless a read that began after it found the change unsettled, and so unacknowledged.

| Not chosen | Why |
|---|---|
| Checking the lease behind unanswered writes too | A clock would still decide which values are stored. |
| Refusing every write that lacks the change | Each long `COPY` and open transaction would fail, though it came first. |
| A linearizable read for each transaction | The lease exists to spare small statements that. |

**Test.** `LateWritesTest`. `ColumnsBesideFeedsTest` still sees no feed fail.

**Cost.** Such a statement takes two more entries and a call to every member, about 170 ms more in a cluster, and up to 3 s more if a member is paused. On a node that missed the call, a write that was under way gets `40001`.
