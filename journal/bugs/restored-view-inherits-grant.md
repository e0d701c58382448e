# A restored view inherited the grants of its namesake

**Found by** the tester of the operator's tools (a model).

**How it showed.** The new cluster had a view that PUBLIC could read. The backup's view of that name took its place, and PUBLIC could read that.

**Cause.** `RestoredIds` reuses the id of a relation that has the name, so that a restore can resume. Grants go by id.

**Fix.** A restore does not begin while a view has the name of any relation of the backup. It already refused that for tables' names. The cost is one `DROP VIEW`.

**Test.** `BackupGuardsTest.aRestoredViewInherits…`.
