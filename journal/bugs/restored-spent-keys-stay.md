# After a whole restore, the stubs of spent keys stayed on disk

**Found by** the tester of the operator's tools (a model).

**How it showed.** 100,000 spent keys were still there after a minute.

**Cause.** `StubRemover` makes a pass when a floor or bound moves. A restore sets those before any row is there.

**Fix.** It makes no pass during a restore, and makes another if some freed rows were not frozen yet. It costs nothing.

**Test.** `BackupGuardsTest.spentKeysThatTheBackupHas…`. Its first form passed without the fix, since a small restore ends before the first pass.
