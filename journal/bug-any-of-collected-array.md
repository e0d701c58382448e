# `x = ANY (ARRAY(SELECT ...))` was slow or refused

**Found by** the clients tester (a model). 0.4.0 has it too.

**How it showed.** Over 100,000 rows, an array of 200 values took 38 s, and one of 2,000 was refused with `54000`. `IN (SELECT ...)` took under a second.

**Cause.** The array became a column beside each row, and a correlated `unnest` took it apart for each.

**Fix.** `x op ANY (ARRAY(query))` and `ALL` are bound as `x op ANY (query)`, which means the same.

**Test.** The first half of `ComputedArraysTest`, which failed without the fix. A query in the oracle's list compares NULLs and empty arrays with PostgreSQL.

**Open.** An array with a cast, from `(SELECT array_agg(...))` or from a column still goes the old way, and is slow or refused. The second half of that test shows it.
[Sizing joins by their widest text](bug-one-wide-row-refuses-join.md) was expected to end the refusal, and did not. Taking such an array apart just once needs a
new step in the planner, which was not tried. No answer is wrong.

**Cost.** None known.
