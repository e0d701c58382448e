# Joins that need not make all pairs

Some ordinary reports took seconds on tables of 10,000 to 200,000 rows. Their plans made 20 to 200 million pairs, at 10 to 200 ns each,
to keep 10,000 to 50,000. The floor is one scan and one sort of the larger table: about 20 ms for 200,000 rows.

Three nodes on a shared, busy machine, with the cache off. Each figure is the best of up to 12 runs, and may be off by half.
Each row's gain comes from the one change that it names, except where it names two.

| Query | Before, ms | After, ms | Change |
|---|---|---|---|
| The last quote before one fill, chosen by an outer `WHERE` | 1,023 in 0.3.0 | 20 | Conditions go down before subqueries become joins |
| The same for the last two fills, by `ORDER BY ... LIMIT` | 4,134 | 24 | `EarlyLimit` |
| The last quote before each of 10,000 fills | 1,808 | 41 | `Nearest` and `RangeIndex` |
| The time of that quote, by `max` | 312 | 39 | The same |
| Quotes of a symbol in a range before each fill | 299 | 30 | `RangeIndex` |
| Quotes of any symbol in a range before 1,000 fills | 2,887 | 15 | `RangeIndex` |
| 10,000 by 10,000 rows on `a = b + 1 OR a = b + 2` | 1,547 | 13 | `EitherIndex` |
| A cross join of those in a subquery, tied outside | 3,742 | 19 | `FlatJoin` |
| 608 rows onto a key of two columns, among 3 million; 87 rows | 587; 24 | 18; 6 | `WholeKeys` |
| 1,000 groups of 3 million rows: distinct values of 61, and three plain aggregates | 688 | 377 | `TwoLevels` |

## Choices

**Ranges and OR are indexes inside the hash join, not plans.** An index only narrows the candidates, and the whole condition is still
tested. So outer, semi and anti joins, spilling and shuffling need no case of their own. A union of one join for each arm of an OR would read both
sides again, and works only for inner joins. The index is built once the left rows seen outnumber the keys eightfold, and only
if keys have more than eight rows, so a join that would not gain does not pay. One very wide range weakens the search to the plain scan of its key's rows.

**As-of is a rewrite, not an operator.** `lag` gives each quote the time at which it stops being the latest, and the rest is a range join.
Sorting the whole table would be far slower than the plain plan for a few early fills, so only the quotes up to each symbol's last fill are
sorted. Those are never more than the plain plan's pairs. A subquery with a second bound, such as a tolerance, keeps the plain plan, whose range
join already makes few pairs. It still reads all earlier quotes of a symbol to find one, where an ordered index would read one.

**Two levels of aggregation lose when the distinct values hardly repeat:** 1,054 ms against 731 with a unique value, since each row carries its
partial sums through the shuffle. So the last column of a table's key, and more than four plain aggregates, keep two readings. Another column of
unique values still pays that much. The pairs of group and value are shuffled either way.
