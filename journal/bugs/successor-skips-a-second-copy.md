# A sink's successor skipped an amendment, and wrote old keys twice

**Found by** a tester of clients and connectors (a model), with a real broker. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| A swap added a version to the key. An amendment that a query made of an old row never reached the topic. | Each row that kept the old key counted as a copy, so one old row could account for many winners. | Into a longer key, copies count only if no two can have read the same row. Otherwise the successor stops. |
| A sink with `start latest` had yet to reach its broker, and a backfill from the old table passed. | The ledger learnt only at that first contact that the sink had gone on. | Until then, such a sink counts as one that has. |
| After two swaps and a rename, a backfill from the first table passed. | Earlier tables were found by today's name. | They are found by all names that the table has had. |

**A bug of this fix,** found by its tester (a model): a sink that awaited its broker refused rows from any table with a sink. It now does so only for one that has had its table's name.

**Open.** A second copy whose key columns are crossed, as in `SELECT b, a FROM old`, still counts as one, and is skipped. The plan shows that the old key is kept, but not in which places. `norIsOneWhoseKeysColumns…` is expected to fail.

**Limit.** One statement that gives each old row a new version looks just like a copy.

**Tests.** `SinkSuccessionTest.aSecondRow…`, `aCopyWithALongerKey…` and `oldRowsAreRefused…`.
