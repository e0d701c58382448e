# A report on a table's last rows is refused after a swap or a restore

**Found by** the positions tester (a model).

**How it showed.** `_seq > (SELECT max(_seq) - 2 FROM t)` got `22023`, and so did `arrival_time(_seq) > (SELECT max(arrival_time(_seq)) - interval '1 second' FROM t)`. 0.6.0 answered.

**Cause.** A position was judged by its value alone, wherever it came from.

**Fix.** One that the statement computes from the numbers of the whole present table is held only against the floor (`PresentPositions`).
Excusing every subquery of that table was dropped: `WHERE id = last_id` or `least(seen, max(_seq))` brings in what a job has kept. So a report with a filter in its subquery is still checked.

**Tests.** `FollowingJobsTest.aPositionThatIsComputedFromThePresentTable…` and `BackupGuardsTest.aReportMayStartBetween…`.
`FollowingJobsTest.aReportMayStartAtTheFirstRowThatPassesAFilter` is expected to fail: a job that keeps its last key sends the same statement, and a copy may order the keys differently.

**Cost.** A job that keeps only an offset from `min(_seq)` is not checked.

**Closed in 0.8.0.** The check now [refuses what it cannot show to be right](../positions.md), and a report adds `AND _seq >= 0`. `PositionFormsTest.aReportMayStartAtTheFirstRow…` holds that.
