# A subscription started at an open transaction, before its start

**Found by** the feeds tester (a model).

**How it showed.** Old messages won their keys: a sum of 10 for 5,000.

**Cause.** The end was asked for as a reader of committed messages sees it, which is where the oldest open transaction begins.

**Fix.** Offsets are looked up in the whole log. Fetches still take only committed messages.

**Test.** `OffsetAccountingTest.anOpenTransactionMovesNoStart`.

**Cost.** Of a transaction that spans the start, only the later messages are read.
