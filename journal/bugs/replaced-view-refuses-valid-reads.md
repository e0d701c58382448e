# A replaced view made valid reads fail

**Found by** the tester of the Kafka fixes (a model), in the fix that voids the positions of a replaced view. No release had it.

**How it showed.** After `CREATE OR REPLACE VIEW today AS SELECT * FROM t WHERE _seq >= n`, reading the view failed with `22023`. So did a job that followed `t` itself, and joined a replaced view of its totals.

**Cause.** Every view in the statement that reached the table voided its positions, wherever the bound stood.

**Fix.** Only a view counts whose columns may be made from `_seq`, or that compares it with a value of another row.
The second part was missing at first: the tester of the last fixes (a model) got all rows again through a view that looked its position up (`soIsOneThatAReplacedViewLooksUpItself`).

**Test.** `FollowingJobsTest.aViewThatShowsNoRowNumbersVoidsNoPosition`.

**A view's own bound.** A view that shows `_seq` was still refused for its own bound, since a plan no longer says where a view ends. Its comparisons with constants now carry a mark through planning,
and are no bounds when the plan is held against that view's replacement (`norDoesAViewVoidABoundOfItsOwn`).

**Failed attempts.** Excusing a start that equals the view's bound hides a job's lower position (`aViewsOwnBoundExcuses…`). Planning the statement again, with -1 for the view's constants,
also altered a subquery that gives the position. The tester of the last fixes (a model) found that (`aReplacedViewMaySeek…`).

**A lead.** A position was not checked at all if the view showed `CASE … THEN _seq END`. A bound on a `CASE` is now one on each of its results (`aCaseInAReplacedView…`).

**Cost.** A bound on the table itself is still refused if the same statement also reads a replaced view that shows that table's `_seq`.
