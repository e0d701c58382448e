# A job that dropped its staging tables stopped all checkpoints

**Found by** a tester (a model), with MinIO behind a proxy that added 50 ms. No release had it.

**How it showed.** Beside 60 fed tables, a job made a table, copied it and dropped it 2 s later, again and again. There was no checkpoint for as long as it ran: "a table was dropped before it was uploaded".

**Cause.** A holder needs a table's columns, numbers and files to upload it, and forgot all three at the drop. Each try cut anew, and met the next staging table.

**Fix.** Each node keeps what it knew of a dropped table, and its files, until the next checkpoint is recorded (`DroppedTables`). A low disk, 15 minutes, 4,096 later drops or a restart end that early, which fails one try and no more.

Two other ways were weighed. Leaving the dropped table out gives a checkpoint that never was: rows that were copied from it after the cut would be in neither table, and a swapped table would be missing. Uploading the newest tables first only narrows the gap.

**The fix first saved resends as winners.** A cut lies ahead of the watermark, and a table that was dropped in between was kept without its last verdicts. A tester saw that in 22 of 153 drops beside feeds, and a restore then had six times the sum.
Such a try now fails, and the next is cut after the drop.

**Cost.** With a storage, `DROP TABLE` frees the disk up to a checkpoint's interval later.

**Test.** `BackupOfDroppedTablesTest.aTableThatIsDropped…` and `resendsThatHadNoVerdict…`.
