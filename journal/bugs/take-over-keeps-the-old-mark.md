# `backup --take-over` let rows expire that the new folder lacked

**Found by** a tester of the operator's tools (a model). c6ed313f has it for two folders.

**How it showed.** A checkpoint of the bucket, or the old folder's scheduled run, ended while the new folder's first run went on. `EXPIRE BEFORE` then removed 1,000 rows that only the old place had. The new folder's next run no longer counted.

**Cause.** Each table has one mark, which only rises. Taking over changed the awaited name, and kept the old place's higher marks. `SET STORAGE` had cleared them, and this path had not.

**Fix.** One entry changes the name and clears all marks.

**Cost.** That entry needs level 4, so another folder cannot take over until the upgrade is finalized. The backup itself is whole.

**The same mistake elsewhere,** which that tester read in the code: a run that found the awaited folder damaged left its marks, so a retention went on expiring rows that only the damaged file had. Such a run now clears them by the same entry.

**Tests.** `BackupGuardsTest.aFolderThatTakesOver…` and `aFolderThatIsFoundDamaged…`.
