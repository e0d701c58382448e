# A lone join waited 10 s, and then failed for lack of memory

**Found by** the joins tester (a model).

**How it showed.** `count(DISTINCT ...)` over three small tables ended with `53200`, for "the plan of a shuffle", on an idle node of `2g`.

**Cause.** Every stage of a shuffle got all small sides of the query, and reserved them until the job ended.

**Fix.** A stage gets only the sides that it reads.

**Test.** `DemandingQueriesTest`, seen failing. **Cost.** None.
