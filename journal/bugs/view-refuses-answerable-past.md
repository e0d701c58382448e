# A materialized view made answerable reads of the past fail

**Found by** the positions tester (a model).

**How it showed.** After January's rows were freed, June's total at an earlier watermark gave `72000` if a materialized view had the same groups, even to a query that did not name it.

**Cause.** Groups are kept under their table's floor. The floor of that watermark was forgotten, and asking for it threw the refusal. Large cached aggregates took the same way.

**Fix.** `KeptPlans` passes over kept groups at such a watermark, so the table's own scan decides.

**Test.** `PastAnswersTest`, seen failing. `HistoriesTest` lets a cached read be refused only where the plain one is. **Cost.** None.
