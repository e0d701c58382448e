# `restore --check` counted a dropped table's bare keys as rows

**Found by** a tester (a model). No release had it.

**How it showed.** 100 rows expired during an outage of the store, and their table was dropped later. The check said "101 winners", and a restore gave one.

**Cause.** Dropped tables had a line of their own, which added up all parts, also those with only keys.

**Fix.** One method words the line for all tables.

**Test.** `BackupOfDroppedTablesTest.aCheckTells…`.
