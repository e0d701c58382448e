# One bad row failed the readers of a view's other groups

**Found by** a tester (a model). A view computed `max(amount / quantity)` by symbol. After a row with no quantity, `WHERE symbol LIKE 'B%'` failed for a symbol that began with A.

**Cause.** Only comparisons enter a view, since any other condition could tell of a hidden row by its error or its delay. So the view's aggregates were computed for all groups first.

**Fix.** A view that shows all its groups hides none of their keys. If its aggregates can fail, its fence moves to just below them, and a condition on the keys is tested there: after the view's own conditions and joins, and before its aggregates.
A condition that can fail goes there only if it is the only one, since another may be its guard. Keys whose equal values can be written differently are left alone.

**Tests.** `FailingGroupTest`, and `HiddenRowsTest.aConditionOnAViewsKeyMeetsNoHiddenKey`.

**Cost.** Where such a view is computed from its table, the condition is tested for each row in place of each group.

**Not mended.** A view with `HAVING` hides keys, so it still takes only comparisons: `FailingGroupTest.aPatternAlsoDoesSo…`. Telling the planner which readers may see all would mend it for those.
