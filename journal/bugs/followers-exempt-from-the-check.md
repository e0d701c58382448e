# Jobs on `excluded.*` and `keys.*`, and jobs that count from the first row, were not checked

**Found by** a reviewer of c6ed313f (a model), on a real node.

**How it showed.** After a swap, a job that followed `keys.t` got all 105 old rows again, and one on `excluded.t` 5. A job at `(SELECT min(_seq) FROM t) + n` missed 100 of 150 new rows after an expiry. None got an error.

**Cause.** Two exemptions. `VoidPositions` held that only winners come again, which is untrue of `keys.*` and of a copy of `raw.*`. `PresentPositions` took anything computed from all of a table's numbers for fresh, but a job can keep a distance from the start.

**Fix.** The first exemption is gone. The second holds only for a position that is counted from the table's end, or that is just its start. Looking for the same mistake found:

- `ORDER BY _seq LIMIT 1` and `max` over the first n rows are distances from the start too.
- A distance from a copied row passed after a swap if it happened to end above the swap. A copy has other distances, so it is refused. The first fix refused a distance from any row, also one that was fed later, which a tester caught.
- `keys.*` ignored the floor even where spent keys are forgotten. It now counts once the table has a closed period.

**Cost.** On a swapped table, `_seq + 2 > (SELECT max(_seq) ...)` is refused just after the swap too, and no longer only where its numbers happened to be. It needs `AND _seq >= 0`, or the arithmetic on the other side, as the manual always said.
The console pages through old duplicates with the check off, since it starts again by itself when the table changes.

**Tests.** `PositionFormsTest.aDistanceFromTheFirstRow…`, `aJobThatFollowsLosersOrKeys…` and `aJobThatFollowsKeys…`.
