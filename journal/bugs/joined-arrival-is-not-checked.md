# An arrival time from a join or a view is not checked

**Found by** the positions tester (a model).

**How it showed.** After a swap, `FROM t, seen WHERE arrival_time(t._seq) > at` gave all rows again. With `job = 1` it was refused, except for a role that read `seen` through a view.

**Cause.** The check by time passed over a position that might have several rows, or that it could not run without showing hidden rows.

**Fix.** The rules for `_seq` apply: the least position is checked, and one that may not be run is refused.

**Tests.** `FollowingJobsTest.norOneThatJoinsItsPosition` and `norOneThatReadsItsPositionThroughAView`.

**Cost.** After a swap, a restore or an expiry, the joined table is read once more. A role's report that joins its start from a view is then refused wherever it starts,
since an answer that depended on the hidden time would let the role probe it. `FollowingJobsTest.aRolesReportMayJoin…` is expected to fail.

**Open.** Of several joined times only the least is checked, so an early default for one hides a stale other. Checking them all was not tried: it takes a search for each,
and would refuse most reports that join many times. `FollowingJobsTest.aStaleTimeBesideAnEarlierDefault…` is expected to fail.
