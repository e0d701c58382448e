# Projections told a role of the rows that its view hides

**Found by** a tester of c6ed313f (a model), and by a reviewer of its manual.

**How it showed.** A member who may read only its own trades repeated a report that divides by zero on a rival's row if a guess is right. Its own answers never failed, but `EXPLAIN` said whether the report had been learnt. Ten guesses gave the rival's exact quantity.
Also, `sys.projections` gave a role that sees one group of a view with `HAVING` the number of all its groups.

**Cause.** Learning lifts the view's condition into a key, and so runs the reader's expression on every row. It keeps the result only if no row fails, and if the groups are few.

**Fix.** Nothing is learnt from a statement whose role may not read the table. That role gets NULL for `slices`, `stored_rows` and `bytes`, and sees only a view's first slice.

**An option that lost.** Learning only expressions that cannot fail would keep the gain for such roles. But the number of groups decides too: `GROUP BY CASE WHEN <guess> THEN id END` fails nowhere, and is learnt only if the guess is wrong for most rows.

**Cost.** Readers who all go through such views teach nothing. They use what an admin declares, or what a reader of the table has taught.

**Test.** `HiddenGroupsTest`.
