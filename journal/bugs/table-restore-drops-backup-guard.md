# `restore --table` dropped `expire_after_backup`

**Found by** the tester of the operator's tools (a model).

**How it showed.** Once `retention` was set again, rows expired that no backup had.

**Cause.** The table was made with only the options that cannot be changed. `close_column` was lost in the same way.

**Fix.** The transaction that gives the table its name sets both. Any earlier, and a resumed restore could not expire the keys that it loads. The command now also says which rules are off. It costs nothing.

**Test.** `BackupGuardsTest.bothRestoresKeepRows…`.
