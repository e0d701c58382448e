# An open transaction's values moved into other columns

**Found by** a tester (a model), once. It repeated at will on a real node. No release had it.

**How it showed.** A block read `(id, fee, amount)`. Another connection dropped `fee` and added `tax`. The block's `INSERT ... VALUES (1, 2, 300)` stored an amount of 2.

**Cause.** A block reads by the columns of its watermark, and writes by today's. PostgreSQL's locks would have held the change back.

**Fix.** An `INSERT` or `COPY` without a list of columns gets `40001` if another connection has dropped a column before its last one, since the transaction's first read or its first rows for that table.
Filling the old columns would have stored values in a dropped one after the drop was acknowledged.

Another tester (a model) found the same after a swap for a table with other columns. That gets `40001` too if the transaction has read the old table, unless the new one only adds columns.

**Tests.** `ChangedColumnsTest.aTransactionsValuesDoNotMove…` and `norDoTheyInATable…`.
