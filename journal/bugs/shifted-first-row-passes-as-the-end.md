# A distance from the first row passed the check of positions

**Found by** a tester (a model), as a lead. It repeated on a real node.

**How it showed.** After a swap, `_seq >= (SELECT max(m) FROM (SELECT min(_seq + 5) AS m FROM t) x)` gave no error, and skipped a new row. So did `(SELECT 5 - max(0 - _seq) FROM t)`.

**Cause.** A position that is counted from the table's end is exempt. `PresentPositions` took the least of all shifted numbers for all of them, so their `max` counted as the end. It also took a subtraction of the numbers for a shift.

**Fix.** Neither is exempt. And the `max` of values that are computed from numbers may be the first row's, so it is checked as a distance from that.

**Cost.** On a table with copied or expired rows, a filtered `max(_seq + 1)` now needs a plain bound beside it. `max(_seq) + 1` does not.

**Test.** `PositionFormsTest.aDistanceFromTheFirstRow…`.
