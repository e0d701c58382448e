# A backup whose list of contents was lost started over silently

**Found by** the operator tester (a model), in 0.4.0 too.

**How it showed.** With the file `contents` removed, the next run exited with 0. A table that had been dropped since an earlier run was no longer in the backup.

**Cause.** A folder without that file was taken for a new one.

**Fix.** `BackupFolder` refuses a folder that has parts, no `contents`, and no unfinished run.

**Test.** `BackupFolderTest.aFolderWithADamagedPartIsRefused`.

**Cost.** A first run of 0.4.0 that was killed just after its first part needs a new folder.
