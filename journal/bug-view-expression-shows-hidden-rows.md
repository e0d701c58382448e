# A view's own expression told of the rows that it hides

**Found by** the tester of the SQL fixes (a model). 0.4.0 has it too.

**How it showed.** A view had a column `ref::int`, and left rows out by a join or a subquery. `WHERE that_column = 1` failed with a hidden row's `ref` in the message.

**Cause.** A comparison cannot fail, so it may go below a view. On the way, its column is replaced by the view's expression, which can, and which then ran before the join.
[The earlier fix](bug-failing-constant-shows-hidden-rows.md) looked only at the reader's own expressions.

**Fix.** `Discreet.fallible` finds the columns that a view computes in a way that could fail, through groups, unions and shared inputs. A condition on one stays above the view.

**Test.** `HiddenRowsTest.aViewsOwnExpressionIsNotComputedForAHiddenRow`.

**Cost.** Such a condition no longer narrows the view's scans. Conditions on plain columns still do.
