# A job that goes by `arrival_time` counts rows twice after a swap

**Found by** the query tester (a model).

**How it showed.** After the manual's swap, `arrival_time(_seq) > last` gave every trade again.

**Cause.** The copy's rows really arrive later. Only a bound on `_seq` is held against a replacement or a restore.

**Fix, for a job that keeps a row's arrival time.** `ArrivalPositions` searches for the time at which the comparison begins to hold. If a row arrived at just that millisecond, the time stands for the position after that row, and is checked as one.
The times of rows that a backup lacks are gone, so between a backup and the first new row every whole millisecond counts that is no whole second. A time that is computed from `now()` or the like is a report's.

Refusing every time before the swap was dropped, since that refuses every report on the day.

**No fix for a job that keeps any other time,** such as its own clock's. Take two histories: in one, a job has read all rows up to 09:00; in the other, an analyst has. The table is swapped at 10:00, and a new connection asks for
`arrival_time(_seq) > '09:00'`. The nodes get the same bytes in both. The job needs an error, and the analyst needs the rows. Giving a copy its rows' old times would not help after a restore, which has lost them.
The same holds for the one lost row in a thousand that arrived on a whole second.

**Tests.** `FollowingJobsTest.aJobThatGoesByArrivalSeesNo…` and `BackupGuardsTest.theArrivalTimeOfARow…`. `FollowingJobsTest.aJobThatGoesByItsOwnClock…` is expected to fail.

**Cost.** A report from a fixed time before a swap is refused if a row arrived at just that millisecond: about one such time in 250 under steady load. So is one from an odd millisecond between a backup and its restore. The two histories above apply, with the job's time a row's. `FollowingJobsTest.aReportMayStartAtAFixedTime…` and `BackupGuardsTest.aReportMayStartBetween…` are expected to fail. On a replaced or restored table, such a bound takes about 55 evaluations and as many look-ups of a stamp.

**Closed in 0.8.0.** The check now [refuses what it cannot show to be right](../positions.md), and a report adds `AND _seq >= 0`. `FollowingByTimeTest.aJobThatGoesByItsOwnClock…` holds that.
