# `as_of` a backup's own watermark shows more rows after its restore

**Found by** recorded histories. Open.

**How it showed.** A backup beside two feeds ended at 2190. There `winnow.as_of` gave 2,185 rows in the old cluster, and 2,190 in the restored one. `watermark()` told the number in use both times.

**Cause.** The cut is where the ledger has numbered to, which can lie within a round. The old cluster's last stamp then grows past it, so `as_of` lowers the number. The restored stamp ends there.

**Not done.** The cut should be the end of a round. Cutting again until it is one might not end under load, so the backup needs the ledger's state at the entry that closes the round.

**Test.** `BackupPastTest.asOfABackupsOwnWatermarkIsTheSameAfterItsRestore`.
