# A standby that had waited dropped the backup's times

**Found by** the operator's-tools tester (a model).

**How it showed.** An empty cluster was read at a recent time 1,000 times, or backed up 340 times. After a whole restore, `winnow.as_of` a time showed no rows, a number split a statement, and `arrival_time` was NULL.

**Cause.** Each such read made a stamp. Once a page of them was on disk, the restore kept them, and skipped the backup's older stamps as ones that it had already.

**Fix.** Until the first row, a tick replaces the one before it (`TickBeforeRows`), so no page fills. That is a new entry, and needs level 2. A cluster that has such a page refuses the restore.
Compacting with the existing `Import` entry was rejected: two at once could move the timeline's clock back.

**Test.** `BackupPastTest.aStandbyThatWasAskedForManyTimesTakesTheBackupsTimes` and `aStandbyWithPagesOfItsOwnTimesRefusesARestore`.

**Cost.** A standby that filled a page before it was finalized has to be made anew.
