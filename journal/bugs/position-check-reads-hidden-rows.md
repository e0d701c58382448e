# The check of positions told a role of rows that its view hides

**Found by** the tester of the query fixes (a model). No release had it.

**How it showed.** Whether `seq >= (SELECT count(*) FROM shown WHERE amount >= x)` was refused gave a hidden amount away in 22 queries. A cast to `numeric(p)` gave a hidden total's digits.

**Cause.** Two fixes met. [One](replaced-view-refuses-valid-reads.md) plans a statement again without a view's bounds, and [the other](granted-view-refused-after-a-restore.md) runs a subquery that the role may not read. It ran that of the altered plan too, and looked through any cast.

**First fix.** No part of the altered plan ran for such a role, and only a cast to `bigint` was allowed. A reader could still tell whether a subquery's value in its view would be a void position.
The rule looked at the position's form, and not at who had written it.

**Fix.** The check runs a part of the plan only if the reader's own conditions cannot reach hidden rows in it. `ProbedTables` finds what they reach, before the views are merged into the plan.
Anything else is refused whatever the rows are. The rule is the same for a floor, a replacement and a restore, and the list of allowed forms is gone.

**Tests.** `FollowingJobsTest.aRefusalDoesNotDepend…` and `aReaderCannotTell…`, and `ExpiryTest.aFollowersRefusalTellsNothing…`.

**Cost.** On a replaced or restored table, such a role cannot compare `_seq` with a subquery's value that its view shows. It can select that value in a subquery of its own.
