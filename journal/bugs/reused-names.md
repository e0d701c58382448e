# One watermark gave two answers after a name was given again

**Found by** the history tester (a model), in 0.4.0.

**How it showed.** By `as_of` and in an open block alike, with no error: a sum turned NULL after its column was renamed and another took the name; likewise
when a table took a view's name, or a view a table's. A table that was renamed in a transaction with rows showed without them, and one that was made with
rows showed as empty once it was renamed.

**Cause.** The ledger compared only the tables of two catalogs, by name. It knew no views or columns, and a mark did not follow a rename.

**Fix.** [The catalog keeps what each name has meant](../catalog-past.md). The fix of 0.5.0 only marked each name that was given again, and refused its past.

**Format.** An old entry must replay as it first did, or a node that reads it from the log would differ from one that has it in a snapshot. So names
that were given again before 0.5.0 have no mark.
`UpgradedRowsTest.aNameThat040GaveAgain…` is expected to fail.
It also shows that a column which was added before 0.6.0 [counts as having always been there](../catalog-past.md). No fix was tried for either.

**Test.** `PastNamesTest`.

**Cost.** Giving a view's or a column's name again takes one sequence number. After `DROP VIEW` and `CREATE VIEW` of one name, earlier watermarks are
refused for it.

**A bug of this fix**, found by the tester of the SQL fixes (a model). Rotating a table (`RENAME TO old`, then `CREATE TABLE` of its name) made the renamed one's whole
past unreadable. Any row in the commit marked every renamed table, also the row that only marks the reuse. Now only a table that gets rows of its own is marked.
Test: `PastNamesTest.aNameThatNowMeansSomethingElse…`.
