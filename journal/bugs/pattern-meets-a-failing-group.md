# One bad row failed the readers of a view's other groups

**Found by** a tester (a model). A view computed `max(amount / quantity)` by symbol. After a row with no quantity, `WHERE symbol LIKE 'B%'` failed for a symbol that began with A.

**Cause.** Only comparisons enter a view, since any other condition could tell of a hidden row by its error or its delay. So the view's aggregates were computed for all groups first.

**Fix.** A view that shows all its groups hides none of their keys, and one with `HAVING` is already sealed for a role that may not see the others. So if a view's aggregates can fail, its fence moves to just below them, and a condition on the keys is tested there: after the view's own conditions and joins, and before its aggregates.
A condition that can fail goes there only if it is the only one and the view has no `HAVING`, since those may be its guard. Keys whose equal values can be written differently are left alone.

**Tests.** `FailingGroupTest`, and `HiddenRowsTest.aConditionOnAViewsKeyMeetsNoHiddenKey` and `aPatternDoesNotTell…`.

**Cost.** Where such a view is computed from its table, the condition is tested for each row in place of each group.
