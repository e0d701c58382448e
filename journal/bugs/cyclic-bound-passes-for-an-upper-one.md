# A lower bound on the time of day of arrival missed expired rows

**Found by** the second tester of the last fixes (a model). A fix caused it.

**How it showed.** In Asia/Tokyo, `to_char(arrival_time(_seq), 'HH24:MI:SS.MS') > seen` gave no error after unseen rows had expired.

**Cause.** To spare upper bounds, the check compared the value in 1970 with that in 2255. That tells nothing of a value that comes round again.

**Fix.** It does so only for one arrival time under sums, differences, `date_trunc` and casts to dates or timestamps. Any other value is checked.

**Cost.** A role's upper bound of another form, joined from a view, is refused like a lower one.

**Test.** `FollowingJobsTest.aBoundThatComesRoundAgain…`.
