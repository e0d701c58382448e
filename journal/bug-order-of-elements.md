# `unnest(ARRAY[a, b, c]) WITH ORDINALITY` numbered the elements wrongly

**Found by** the queries tester (a model). 0.4.0 has it too. A developer (a model) found the other cases in a search for the same mistake.

**How it showed.** Over 3 million rows, nearly half of the elements had the wrong number. `(SELECT v FROM unnest(ARRAY[a, b, c]) v LIMIT 1)` often gave b or c.
So did `LIMIT` over `VALUES` or a long `generate_series` of an outer row's columns, and `row_number() OVER ()` over a correlated subquery ignored its `ORDER BY`.

**Cause.** What is computed for each outer row is numbered by a window, after a sort by the outer values alone. That was right only while ties kept their order,
which they do not when the sort spills.

**Fix.** The ordinality of a written array is a constant in each row. Correlated `VALUES` carry their place and are sorted by it, and `Facts.order` knows that a correlated
row function comes in the order of its numbers. Limits, `row_number() OVER ()`, `string_agg` and `array_agg` follow that order.

**Not done.** The branches of `UNION ALL` have no order, as in the standard. Nor have ties, or the rows of other window functions without `ORDER BY`.

**Test.** `ArrayRowsTest.eachRowsElementsKeepTheirOrder`.

**Cost.** `string_agg` and `array_agg` over such rows now sort them.
