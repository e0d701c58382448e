# A job that was written with `NOT EXISTS` saw rows again, or missed them

**Found by** the tester of the last fixes (a model).

**How it showed.** After a swap, `WHERE NOT EXISTS (SELECT FROM seen WHERE at >= arrival_time(t._seq))` gave all rows again. So did the same by `_seq`.

**Cause.** The check read an anti join's condition as if the rows that match it were kept. So it missed the real bound, and took the opposite one, which keeps the early rows, for a position.

**Fix.** `UnmatchedRows` reads the condition's negation. The position is the last mark, so a table of marks may keep its old ones.

**Left as filters.** A condition of several terms, and a mark that a key picks: "trades outside all halts" and "trades with no later confirmation" are reports, which an expiry would have refused for good.
`LEFT JOIN ... IS NULL` is not recognized either. The manual names the forms that are checked.

**Tests.** `FollowingJobsTest.aJobThatAsksForTheRows…`, `otherUsesOfNotExists…` and `norDoesNotExistsTell…`.

**Cost.** After a swap, a restore or an expiry the marks are read once more.

**Failed attempt.** The first fix also took each key's last mark for a position. The second tester of the last fixes (a model) found that `b.id = t.id AND b.seq >= t._seq` was then refused after any expiry, although every row was booked.
An idle key's old mark looks like a lagging job's, so that part was undone. It had also refused a role that read its marks through a view, since the role's conditions could pick a key. Without keys they cannot.
`aReportOfUnbookedRows…` and `aRoleMayReadItsMarks…` hold both.

**Open.** Marks by key are not checked. Nor are a subquery with `LIMIT`, one under `OR`, and `EXISTS (...) IS FALSE`, for which no fix was tried. `everyFormOfNotExists…` is expected to fail.

**Closed in 0.8.0.** The check now [refuses what it cannot show to be right](../positions.md), and a report adds `AND _seq >= 0`. `PositionFormsTest.aJobIsRefusedInAnyForm…` holds that.
