# A job that was written with `NOT EXISTS` saw rows again, or missed them

**Found by** the tester of the last fixes (a model).

**How it showed.** After a swap, `WHERE NOT EXISTS (SELECT FROM seen WHERE at >= arrival_time(t._seq))` gave all rows again. So did the same by `_seq`.

**Cause.** The check read an anti join's condition as if the rows that match it were kept. So it missed the real bound, and took the opposite one, which keeps the early rows, for a position.

**Fix.** `UnmatchedRows` reads the condition's negation. The position is the last mark, of each key if there are equalities, so a table of marks may keep its old ones.

**Left as filters.** A condition of several terms, and a time that a key picks: "trades outside all halts" and "trades with no later confirmation" are reports, which an expiry would have refused for good.
`LEFT JOIN ... IS NULL` is not recognized either. The manual names the forms that are checked.

**Tests.** `FollowingJobsTest.aJobThatAsksForTheRows…`, `otherUsesOfNotExists…` and `norDoesNotExistsTell…`.

**Cost.** After a swap, a restore or an expiry the marks are read once more. A role that reads them only through a view is then refused, as in a join.
