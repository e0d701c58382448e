# A correlated ROLLUP over distinct floats was refused

**Found by** the tester of the SQL fixes (a model). `(SELECT DISTINCT g, f FROM q) a WHERE a.g = o.g GROUP BY ROLLUP (g)` got `0A000`, where 0.4.0 answered.

**Cause.** Each grouping set reads the input. Distinct floats [could differ between readings](bug-inputs-read-twice.md), and rows that depend on an outer row cannot be kept.

**Fix.** `rereadableInParts` keeps the part that could differ, below the condition on the outer row.

**Test.** `GuardedSubqueriesTest.aCorrelatedRollupReadsRowsThatCouldDiffer`.

**Cost.** That part is kept whole, for all outer rows. If it reads the outer row itself, the query is [still refused](bug-open-limits-of-sql.md).
