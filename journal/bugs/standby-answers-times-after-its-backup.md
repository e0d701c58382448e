# A restored standby answered for times after its backup

**Found by** reading the sequencer beside the restore.

**How it showed.** An empty cluster ran while another was backed up beside feeds. After the restore, `winnow.as_of` a time between the two gave an answer. The old cluster had more rows at that time.

**Cause.** Such a backup's last stamp has a watermark below the backup's. Once the restore had reached the end, the leader stamped that rise as any other. A leader that has watched since
the last stamp vouches that the watermark stood until then. One that started later leaves those times blind, which hid the bug.

**Fix.** The leader stamps nothing during a restore. The next stamp then lies beyond the gap in the numbers, and times across a gap are refused.

**Test.** `BackupPastTest.aTimeAfterTheBackupIsRefusedByAStandbyThatRanMeanwhile`.
