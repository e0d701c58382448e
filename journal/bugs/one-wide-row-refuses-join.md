# A join was refused when its small side was one wide row

**Found by** the clients tester (a model).

**How it showed.** `SELECT * FROM t JOIN files f ON f.id = t.file WHERE f.name = 'f3'` failed with `54000` on an idle node of `2g`, where that
row had a text of 16 kB and 10,000 partners. Two such rows worked. A scalar subquery in a select list failed alike. 0.4.0 has it too.

**Cause.** The row's values became constants, and a batch of rows that repeat a constant is not cut short.

**The same mistake elsewhere.** Joins and set-returning functions size their batches by the widest row, but took a dictionary's value for 8
bytes. A long text that had passed one join was therefore refused at the next.

**Fix.** A row of 512 bytes or more is joined like any other small side. `Vectors.widestRow` counts a dictionary's values.

**Not changed.** A long constant that the query itself names beside many rows still meets the limit in docs/guide/functions.md.

**Test.** `WideJoinsTest.aLongTextStandsBesideEachOfManyRows`, the first two queries and the last. Each failed without the fix.

**Cost.** A wide row's values prune the other scan only as any small side's do. A join looks over the lengths in each batch's dictionaries, and
makes smaller batches where one is long. Neither was measured.
