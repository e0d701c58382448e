# An implied test was taken for a grouping key

**Found by** the tester of the clients (a model), as a lead.

**How it showed.** Under `ROLLUP (a, a = 1)`, `CASE a WHEN 1` read the second key, and so took its `ELSE` in the subtotals of `a`. PostgreSQL reads `a`.
Comparing 22 forms showed the same for `NOT IN`, `NOT LIKE`, `NOT BETWEEN`, `!~`, `ANY` and `<` of rows.

**Cause.** These are restated as plain tests before keys are matched, and then equal written ones.

**Fix.** As for [implied casts](implied-cast-taken-for-a-key.md), the query is refused with `0A000`, if the test and a value in it are keys of different sets.

**Not taken.** Refusing every use of such a key would refuse `CASE WHEN a = 1` too. The right answer needs a mark on implied tests that the planner's rules ignore. That was not tried.

**A whole output** can be restated as the key too, as `a = ANY (ARRAY[1])` is. The first fix left that, since the two are equal by then. Now a query that has such an `ANY` is refused for either.

**Cost.** A written `NOT` of such a key is refused too, although it was right. So is computing with the key if an aggregate or `WHERE` implies the same test.

**Tests.** `RepeatedExpressionsTest.anImpliedTestIsNotTaken…`, of whose forms nine were seen to differ from PostgreSQL before. `anyOfOneElement…` failed before the second fix.
