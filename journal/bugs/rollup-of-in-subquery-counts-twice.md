# A subtotal of ROLLUP passed for a detail row

**Found by** the clients tester (a model), in 0.6.0 too.

**How it showed.** With a key such as `CASE WHEN account IN (SELECT ...) ...` that was written again in the select list, `ROLLUP (account, key)` showed the key's value in each account's subtotal, where it should be NULL.
A sum over those rows gave 300 for 150. Plain `GROUP BY`, `grouping()` and `DISTINCT ... ORDER BY` of such a key were refused.

**Cause.** Scalar subqueries and `EXISTS` that are written twice were one value, but each `IN`, `ANY` or `ALL` got a new one. The grouping did not know its key again, and computed it from the other keys.

**Fix.** They are one value if the subquery is written alike, and the same is sought in it with the same operator. `ANY` of a computed array had the same mistake.

**What the fix missed.** The tester of these fixes (a model) got 300 again by writing `watched.name` for `name` in one of the two places, and likewise with `EXISTS` and scalar subqueries.
Such a repeat is now refused (`SubqueryShape`). Taking it for the key would need an exact comparison of bound subqueries, and a mistake in that would be a wrong answer.
The same tester saw `> ANY` of a random array drawn once for all rows. That is refused too.

**Cost.** Those two refusals. A subquery that differs from a key's only in a detail, such as a window's frame, is refused with them.
At first `DESC` and `DISTINCT` were such details, as the tester of the last SQL fixes (a model) found (`aSubqueryThatDiffersInADetail…`).

**Test.** `RepeatedExpressionsTest.aTestOfASubquerysRowsIsOneValue` and `whatIsSought…` compare with PostgreSQL. Their cases failed without the fix, apart from that of the computed array, which was added with it. `aKeysSubquery…` and `aRandomArray…` show the refusals.
