# Widening a column changed a view's answer

**Found by** a tester (a model), as a lead. It repeated on a real node. No release had it.

**How it showed.** A view's `sum(a) / 2` went from 5 to 5.5 when `a` became a `bigint`, whose sum is a `numeric`.

**Cause.** Views are planned again over the new type. That was refused only if it failed.

**Fix.** `TypedCalls` lists each call that gives a number, with its kind of number, but for a few that are exact in all kinds. A change that alters a view's list is refused. Shifts and `to_hex` also count an integer's size.
Another tester (a model) found that `s = c` changed for a `char(n)` when `s` went from `varchar` to `text`, whose last spaces count. So casts to and from `char` are listed too.

| Not chosen | Why |
|---|---|
| Refusing under any view, as PostgreSQL does | Most views only show, compare or add up the column. |
| Comparing the view's own columns | A `HAVING` or a cast hides the division, and a plain `sum` changes its type without harm. |

**Tests.** `ChangedColumnsTest.noColumnIsWidened…`, `aVarcharThatAView…` and `ordinaryViewsAnswerAlike…`.
