# A replaced view made valid reads fail

**Found by** the tester of the Kafka fixes (a model), in the fix that voids the positions of a replaced view. No release had it.

**How it showed.** After `CREATE OR REPLACE VIEW today AS SELECT * FROM t WHERE _seq >= n`, reading the view failed with `22023`. So did a job that followed `t` itself, and joined a replaced view of its totals.

**Cause.** Every view in the statement that reached the table voided its positions, wherever the bound stood.

**Fix.** Only a view counts whose columns may be made from `_seq`, or that compares it with a value of another row.
The second part was missing at first: the tester of the last fixes (a model) got all rows again through a view that looked its position up (`soIsOneThatAReplacedViewLooksUpItself`).

**Test.** `FollowingJobsTest.aViewThatShowsNoRowNumbersVoidsNoPosition`.

**Still open.** A view that shows `_seq` is still refused for a bound of its own, or one beside it (`norDoesAViewVoidABoundOfItsOwn`). The plan in which bounds are checked no longer says where a view ends.
The earlier fix stays, since it replaces a double count by an error that names the way out.
