# A view's own expression told of the rows that it hides

**Found by** the tester of the SQL fixes (a model). 0.4.0 has it too.

**How it showed.** A view had a column `ref::int`, and left rows out by a join or a subquery. `WHERE that_column = 1` failed with a hidden row's `ref` in the message.

**Cause.** A comparison cannot fail, so it may go below a view. On the way, its column is replaced by the view's expression, which can, and which then ran before the join.
[The earlier fix](bug-failing-constant-shows-hidden-rows.md) looked only at the reader's own expressions.

**Fix.** `Discreet.fallible` finds the columns that a view computes in a way that could fail, through groups, unions and shared inputs. A condition on one stays above the view.

**The first fix missed** casts in a view's join keys and subqueries, as the tester of the transaction fixes (a model) found. A comparison on a plain column changed the order of
the joins, so that hidden rows reached the cast. No condition now enters a view that has both a join and a condition that may fail.

**Tests.** `HiddenRowsTest.aViewsOwnExpressionIsNotComputedForAHiddenRow` and `aComparisonDoesNotBringAHiddenRowToAViewsOwnCondition`.

**Cost.** Such conditions no longer narrow the view's scans, so a look-up in a view of the second kind reads all of it.

**Open.** A view's own condition may run before the join that hides a row, whatever the reader asks, and its error then shows that row's value.
`aViewsOwnConditionShowsNoValueOfARowThatItHides` is expected to fail. A view that only hides, read by one that casts, is safe. Left to try: errors without values for
expressions that come from a view, which needs a mark on each that survives planning.
