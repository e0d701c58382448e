# A filter on arrival turned off the check of an expired position

**Found by** the query tester (a model), in the fix that checks bounds on `arrival_time`. No release had it.

**How it showed.** `_seq >= n AND extract(hour FROM arrival_time(_seq)) = 17` missed ten expired rows with no error.

**Cause.** If neither the first row nor the last expired one passed, the bound counted as the floor. That holds only for an expression that rises with time, and it outweighed n.

**Fix.** A bound by arrival can refuse a read, but excuses no other bound.

**Test.** `FollowingJobsTest.aFilterOnArrivalExcuses…`.
