# A large join on two equalities with OR compared all pairs

**Found by** the joins tester (a model).

**How it showed.** 200,000 rows a side took 0.3 s, and 300,000 were cancelled after 30 s.

**Cause.** The table of a pass took all the room that it could. Its index then found none, and the pass went on without. Joins on ranges did the same.

**Fix.** A join without keys reserves its index with its table, and so takes more and smaller passes. Threads share the tables of an `OR`, as they did an index of ranges.

**A failed attempt.** Leaving room for the index without reserving it passed at `2g` and not at `256m`, where the spooled left side took that room.

**Test.** `DemandingQueriesTest`, seen failing. **Cost.** The room is reserved even if so few rows come that no index is built.
