# After a lost expiry, the watermark stood for all tables

**Found by** the tester of the operator's tools (a model).

**How it showed.** `ledger.accept_damage` lost an expiry, and the freeze that it had caused. No table's rows got verdicts any more, and expiring the rows again failed with `57P03`.

**Cause.** The ledger wanted a log again, of which only a stub was left, and `Thaw` can make no log from that. The key index was ahead of the ledger, so it was rebuilt,
and waited for that log's keys. An expiry counts its rows, and needed the log too.

**Fix.** Once no holder has given the log, `StubbedLogs` lets the stub give its keys, with the ledger's numbers and losers. Reads of other columns are refused, and the alarm names the table.
When all its rows have expired again, the extent is frozen as that stub. If the ledger has also lost its last rows, a shorter stub is made.
Making a log with empty values was rejected: reads that began before the expiry would have returned them.

**Cost.** A shorter stub may be on one node only, until the expiry's grace ends and the others may fetch it.

**Still open.** If the lost entries dropped a table or removed its spent keys, no file is left. The rebuild then waits until the table is dropped.
It cannot pass over those keys: to the nodes, this is the same as losing every copy of live rows, whose duplicates would then win. Serving the other tables needs
a key index that can refuse a single table, which was not attempted.

**Tests.** `LostEntriesTest.theKeysOfAStubServeUntilItsRowsExpireAgain`, and for what is open `otherTablesAreJudgedAfterADropIsLost`.
