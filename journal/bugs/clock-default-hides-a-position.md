# An unused default with a clock turns the check of a position off

**Found by** the positions tester (a model).

**How it showed.** After a swap, `arrival_time(_seq) > coalesce((SELECT max(at) FROM seen), current_date)` gave all rows again.

**Cause.** Any comparison that mentioned a clock was taken for a report's.

**Fix.** `ClockBounds` checks the comparison with NULL for the clock. What is computed from the clock is then no position, and a choice gives its other branch.
The comparison keeps its true value, since it may itself pick a position's row.

**Test.** `FollowingJobsTest.norDoesOneThatHasTheClockForADefault`.

**Cost.** `greatest(seen, now() - interval '1 hour')` is refused for a stale `seen` even if the clock's branch is the greater.
