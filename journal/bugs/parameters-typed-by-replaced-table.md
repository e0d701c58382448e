# A prepared INSERT kept the types of a replaced table, and merged two trades

**Found by** the connectors tester (a model).

**How it showed.** `t (id bigint, amount real)` gave way to `t (id text, amount numeric)`. A statement that was prepared before, or just afterwards on a node that had been paused,
stored `007` as `7`, and 1234567.89 as 1234570.00.

**Cause.** `ValuesInsert` typed its parameters once. It then followed the name to the new table, and cast each value through the old type.

**Fix.** The statement is typed anew when its table's columns differ. A text is read by the new type. A binary float, date or timestamp for another type is refused, since the client may have cut it to fit.

**Failed attempt.** The first fix refused every binary value of another type, with an error that drivers do not know. The tester of that fix (a model) found that asyncpg then failed for good once a column was widened.

**Test.** `ChangedTableTest.aPreparedInsertReadsItsParametersByTheNewColumns`.

**Cost.** Each run compares the table's columns with those of its preparation.
