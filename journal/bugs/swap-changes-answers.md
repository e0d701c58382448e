# A swap gave keys other winners, and left views behind

0.7.0 has both.

**How it showed.** A table of 3,000,000 keys with 1,000 differing resends was copied from `raw.t` and swapped. In some runs resends won, and the sum changed. After `ALTER TABLE f RENAME TO f_old` and a copy's rename to `f`,
a materialized view stayed at 100 while the table's sum was 150.

**Cause.** The check of a swap asked only whether the copy had all rows. A scan has no order, and a view follows its table and not the name.

**Fix.** `KeptWinners` shows from a query's plan that it keeps the winners: it reads only winners and gives one row for a key, or it replays the raw rows by `_seq`. Anything else puts the link between copy and source in doubt, before the rows are stored.
Doubt is the watermark -1, so there is no new state, and a node of 0.7.0 refuses such a swap too. `ViewsLeftBehind` refuses the name to any table while a view reads its earlier bearer. From level 3 the commit's entry also checks that no view was made meanwhile.

| Not chosen | Why |
|---|---|
| Refusing `raw.*` alone | A join that repeats a row, a narrower key and `excluded.*` do the same harm. |
| Comparing the winners at the swap | The copy's rows have no verdicts before their commit, and its values are meant to differ. |
| Guarding views only against known copies | A table that a client has loaded, or an empty one, leaves them behind just the same. |
| Moving the views with the name | The new table may have other columns, and a view's past would change. |

**Cost.** Some harmless queries are refused, such as one with a computed key: `GROUP BY` that key passes. A tool that renames first and drops the old table with its views in a later transaction needs `winnow.check_copies = off`.

**Not covered.** Copies that 0.7.0 filled carry no doubt.

**Tests.** `SwappedCopyTest`.
