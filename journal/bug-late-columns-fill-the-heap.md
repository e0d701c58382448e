# Columns added between a transaction's rows and its COMMIT ended the node with a full heap

**Found by** the tester of large blocks (a model). 0.4.0 has it too.

**How it showed.** On a node of `256m`, a block inserted a million rows of two `bigint`s, and three columns were added before its COMMIT. The node ended with a full heap. At `2g` it took 160 columns.

**Cause.** `RowCommit` unpacked every block that lacked a column, gave each new column 8 bytes a row, and copied the lot into one batch. None of that memory was claimed.

**Fix.** It widens and packs about one block at a time, and claims the new columns' size from the writes' pool. `Joining` shares one column of NULLs among new columns of one form.

**Test.** `LateColumnsTest`. On a real node of `256m` these now commit: a million rows with 3 or 160 new columns, 500,000 with 20, and two million with 40.

**Cost and limit.** Such a commit may take the whole pool, so other spooled writes wait for it. The packed NULLs of one write are still held together, a bit or more for each. More than 160 new columns were not tried.
