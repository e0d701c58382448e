# A job that goes by `arrival_time` counts rows twice after a swap

**Found by** the query tester (a model).

**How it showed.** After the manual's swap, `arrival_time(_seq) > last` gave every trade again.

**Cause.** The copy's rows really arrive later. Only a bound on `_seq` is held against a replacement or a restore.

**Open.** Refusing such a bound was considered, and not built. The job's statement is the same as that of a report on the last hour, which is right, and would be refused after every replacement and restore.
Rows also share arrival times, so a job cannot see each exactly once that way. watermarks.md had claimed the check for this form too, though in no release.

**Test.** `FollowingJobsTest.aJobThatGoesByArrivalSeesNo…`, expected to fail.
