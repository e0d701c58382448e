# A member's view was refused for good after a restore

**Found by** the query tester (a model), in the fix that voids positions. No release had it.

**How it showed.** A view with `_seq >= (SELECT max(w) FROM closes)` gave `72000` to a role without rights on `closes`, though nothing had expired.

**Cause.** A position from hidden rows is refused unseen, since a reader could probe them with it. That rule was made for tables with a floor, and now met every restored or replaced table.

**Fix.** Without a floor, a position that is just one subquery's value is computed and checked. A reader can add no constant to it, and the error does not give it. Skipping the check would have let such a job count rows twice.

**Test.** `FollowingJobsTest.aPositionThatOnlyTheViewMayRead…`.

**Cost.** The reader learns whether the hidden position is void. Other forms, such as a join with the table of positions, are still refused, now with `22023` and the remedy.
