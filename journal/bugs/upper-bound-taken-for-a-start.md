# A role's report was refused for an upper bound on `arrival_time`

**Found by** the tester of the last fixes (a model). No release had it.

**How it showed.** After a swap, a restore or an expiry, a role's `t JOIN view USING (id) WHERE arrival_time(t._seq) <= due` was refused, although it has no start.

**Cause.** The check learned a comparison's direction only by trying it on the position. A position that a view hides was refused before that.

**Fix.** `ArrivalBound.isUpper` compares the row's side at an early and a late time, which needs no position. Nothing is run for an upper bound.

**Test.** `FollowingJobsTest.aRolesReportMayJoinItsEndFromAView`.

**Cost.** None. Such a report no longer reads the joined table twice.
