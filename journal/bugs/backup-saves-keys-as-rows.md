# A backup during a table's restore saved expired keys as rows

**Found by** the operator's-tools tester (a model).

**How it showed.** A later `restore --table` showed rows of NULLs that nobody had sent, and cancelled trades were live again.

**Cause.** The working table takes expired keys as rows, and hides them only after the last. A backup in between saved them as whole rows, under the id that the table keeps.

**Fix.** A backup leaves working tables out. The first run after the table has its name saves it from the start, split at its floor.

**Test.** `ExpiredBackupTest.aBackupDuringATablesRestoreDoesNotTakeItsExpiredKeysForRows`.

**Cost.** After a whole restore of such a backup, the table's restore begins anew.
