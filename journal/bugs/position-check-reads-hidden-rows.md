# The check of positions told a role of rows that its view hides

**Found by** the tester of the query fixes (a model). No release had it.

**How it showed.** Whether `seq >= (SELECT count(*) FROM shown WHERE amount >= x)` was refused gave a hidden amount away in 22 queries. A cast to `numeric(p)` gave a hidden total's digits.

**Cause.** Two fixes met. [One](replaced-view-refuses-valid-reads.md) plans a statement again without a view's bounds, and [the other](granted-view-refused-after-a-restore.md) runs a subquery that the role may not read. It ran that of the altered plan too, and looked through any cast.

**Fix.** No part of the altered plan runs for such a role, and only a cast to `bigint` is allowed. Both are refused whatever the rows are.

**Test.** `FollowingJobsTest.aRefusalDoesNotDepend…`.

**Still open.** A reader can tell whether one subquery's value in its view would be a void position (`aReaderCannotTell…`). In 4,212 queries of the tester of the last fixes (a model), no constant of the reader's moved that threshold.
