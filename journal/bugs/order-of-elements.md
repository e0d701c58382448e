# `unnest(ARRAY[a, b, c]) WITH ORDINALITY` numbered the elements wrongly

**Found by** the queries tester (a model). 0.4.0 has it too. A developer (a model) found the other cases in a search for the same mistake.

**How it showed.** Over 3 million rows, nearly half of the elements had the wrong number. `(SELECT v FROM unnest(ARRAY[a, b, c]) v LIMIT 1)` often gave b or c.
So did `LIMIT` over `VALUES` or a long `generate_series` of an outer row's columns, and `row_number() OVER ()` over a correlated subquery ignored its `ORDER BY`.

**Cause.** What is computed for each outer row is numbered by a window, after a sort by the outer values alone. That was right only while ties kept their order,
which they do not when the sort spills.

**Fix.** The ordinality of a written array is a constant in each row. Correlated `VALUES` carry their place and are sorted by it, and `Facts.order` knows that a correlated
row function comes in the order of its numbers. A limit, a lone `row_number() OVER ()`, `string_agg` and `array_agg` follow that order if they read such rows directly.

**Not done.** Only `WITH ORDINALITY` with `ORDER BY` gives a fixed order, as docs/guide/sql.md says. The tester of the tools' fixes (a model) showed where it is still lost without them, as in 0.4.0:

- Beside a join or a subquery. Over 1 million rows, `(SELECT v FROM unnest(ARRAY[a, b, c]) v WHERE v % 10 IN (SELECT x FROM ok) LIMIT 1)` gave a later element for 172,736.
  A sorted subquery loses its order in the same way, even with 3 rows.
- For `row_number() OVER ()` beside another window function, such as `count(*) OVER ()`.
- Rarely, for elements that read no outer column: `(SELECT v FROM generate_series(1, 3) v WHERE v + id * 10 >= b LIMIT 1)` gave a later one for 1 or 2 of 1.5 million rows, in 4 of 10 runs.

By a reading of the code, `Facts.order` does not pass a join whose left side has several rows and knows no order for uncorrelated elements, and `Unnesting.window` follows it only if all calls are `row_number`.

The branches of `UNION ALL` have no order, as in the standard. Nor have ties, or the rows of other window functions without `ORDER BY`.

**Test.** `ArrayRowsTest.eachRowsElementsKeepTheirOrder`.

**Cost.** `string_agg` and `array_agg` over such rows now sort them.
