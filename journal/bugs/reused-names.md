# One watermark gave two answers after a name was given again

**Found by** the history tester (a model), in 0.4.0.

**How it showed.** By `as_of` and in an open block alike, with no error: a sum turned NULL after its column was renamed and another took the name; likewise
when a table took a view's name, or a view a table's. A table that was renamed in a transaction with rows showed without them, and one that was made with
rows showed as empty once it was renamed.

**Cause.** The ledger compared only the tables of two catalogs, by name. It knew no views or columns, and a mark did not follow a rename.

**Fix.** [The catalog keeps what each name has meant](../catalog-past.md). The fix of 0.5.0 only marked each name that was given again, and refused its past.

**Format.** An old entry must replay as it first did, or a node that reads it from the log would differ from one that has it in a snapshot. So names
that were given again before 0.5.0 have no mark. Nor has a column that was added before 0.6.0.
The past of just those tables and views is [refused, by the log of changes](../old-tables.md) (`UpgradedRowsTest`).

**Why the old answer cannot come back.** Those changes took no sequence number. In the test's folder, 2 is the watermark both before and after the change, so 0.4.0 itself gave it two answers.
And take one history in which `amount` was renamed and added again, and another in which the column had its new name from the start and `amount` was only added. The catalog and the rows are the same, but `sum(amount)` was 12 in the first and an error in the second.
Only the texts in `sys.changes` can differ. They have a node's time and no watermark, and are kept for 10,000 statements.

**Failed attempt: refusing every table's past.** The ledger knows neither which names changed nor where 0.6.0 began. So FINALIZE noted how far rows were numbered, and `as_of` below that was refused, as was any past before FINALIZE.
The test's query was refused once a row had come. Until then it gave NULL as before, since its watermark was still the present one.
`ReleasedDataTest.theViewsAndTimesOf040ReadAsBefore` failed: every table lost its whole past, changed or not, against the promise that old data opens with its past answers.

**Test.** `PastNamesTest`.

**Cost.** Giving a view's or a column's name again takes one sequence number. After `DROP VIEW` and `CREATE VIEW` of one name, earlier watermarks are
refused for it.

**A bug of this fix**, found by the tester of the SQL fixes (a model). Rotating a table (`RENAME TO old`, then `CREATE TABLE` of its name) made the renamed one's whole
past unreadable. Any row in the commit marked every renamed table, also the row that only marks the reuse. Now only a table that gets rows of its own is marked.
Test: `PastNamesTest.aNameThatNowMeansSomethingElse…`.
