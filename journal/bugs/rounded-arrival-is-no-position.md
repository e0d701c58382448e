# An arrival time that is rounded to milliseconds is not taken for a position

**Found by** the positions tester (a model).

**How it showed.** After a swap, `arrival_time(_seq)::timestamptz(3) > seen` gave all rows again. So did `date_trunc`, and milliseconds since the epoch as a `bigint`.

**Cause.** The check sought the microsecond at which the comparison begins to hold. Rounding moves that by up to a millisecond, away from the row's time.

**Fix.** `ArrivalBound.at` holds from the first whole millisecond whose value reaches the position.
Taking both neighbouring milliseconds was dropped, since it would refuse twice as many reports. So `>= seen + interval '1 ms'` stays [a time of the job's own](follower-by-arrival-counts-twice.md).

**Test.** `FollowingJobsTest.norOneThatRoundsToMilliseconds`.

**Cost.** Each step of the search makes two comparisons.
