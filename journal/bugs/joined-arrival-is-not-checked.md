# An arrival time from a join or a view is not checked

**Found by** the positions tester (a model).

**How it showed.** After a swap, `FROM t, seen WHERE arrival_time(t._seq) > at` gave all rows again. With `job = 1` it was refused, except for a role that read `seen` through a view.

**Cause.** The check by time passed over a position that might have several rows, or that it could not run without showing hidden rows.

**Fix.** The rules for `_seq` apply: the least position is checked, and one that may not be run is refused.

**Tests.** `FollowingJobsTest.norOneThatJoinsItsPosition` and `norOneThatReadsItsPositionThroughAView`.

**Cost.** After a swap, a restore or an expiry, the joined table is read once more. A role's report that joins its start from a view is then refused wherever it starts,
since an answer that depended on the hidden time would let the role probe it. `FollowingJobsTest.aRolesReportMayJoinItsStart…` is expected to fail.

**Several positions.** Only the least was checked, so an early default hid a stale time. Numbers had the same fault: a job at the floor, or from before a backup, hid one in the gap.
Now the least number within each stale range is sought, which covers all. Times are checked from the earliest on, up to 64 rows, until one is an odd millisecond at which no row arrived.
`FollowingJobsTest.aStaleTimeBeside…`, `aStaleNumberBeside…` and `BackupGuardsTest.theArrivalTimeOfARow…` failed before. On a replaced or restored table each time costs a search.

**Buckets.** The second tester of the last fixes (a model) found that this refused a histogram of `_seq` after a restore. Of numbers from `generate_series`, only the least is checked again.
Buckets from a table or a list look like jobs' positions, and stay refused: `BackupGuardsTest.aHistogramsBuckets…` is expected to fail for them.

**Open.** A stale time behind such a millisecond, or behind 64 earlier rows, is not found. Checking every time was dropped: under steady load one in 250 is a row's by chance, so a report that joins a few hundred events would nearly always be refused.
Its statement and its table can be the same as the job's. `FollowingJobsTest.soIsOneBesideATime…` is expected to fail.

**Closed in 0.8.0.** The check now [refuses what it cannot show to be right](../positions.md), and a report adds `AND _seq >= 0`. `FollowingByTimeTest.soIsOneBesideATime…` holds that.
