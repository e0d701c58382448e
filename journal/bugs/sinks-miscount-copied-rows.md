# A sink's successor took new rows for copies, and copies for new rows

**Found by** a tester (a model), on a real node with Kafka. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| After a second swap, rows were copied from the first table. The topic got them twice. | The successor looked only at copies from the table just before its own. | It stops at a copy from any table whose rows that one's target may have inherited. |
| Balances by `GROUP BY account` from the old table never reached the topic. | Any rows from one scan counted as copies. | A copy must keep the source's key. |
| With `winnow.atomic = off`, a query string copied, read and went on. The sink stopped, or skipped as many fed rows as were copied. | Each of its commits noted the copy again. | A commit forgets the copies that it has noted. |
| The copied rows had expired. The sink stopped, or skipped as many fed rows. | It counted only the rows that were left. | It adds the expired ones. |
| New rows were refused because their query joined the old table. The hint said to use `start latest`, which would have skipped them. | The hint assumed that the target had the rows. | It gives both cases. Reading the table that is being filled no longer counts. |

**Still open.** That refusal stays, since nothing tracks which table a query's key comes from. `SinkSuccessionTest.newRowsMayBeCompared…` shows it.

**Cost.** A successor now stops after a copy that changes the key by grouping. It can also stop after a swap by `DROP TABLE`, if the dropped table was itself a copy whose sink had got a new target.

**Tests.** `SinkSuccessionTest.rowsOfTheTableBeforeTheLast…`, `copiesCountAfter…`, and cases of `itGoesOnAfter…` and `itStopsWhere…`.
