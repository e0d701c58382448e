# `as_of` a backup's own watermark showed more rows after its restore

**Found by** recorded histories.

**How it showed.** A backup beside two feeds ended at 2190. There `winnow.as_of` gave 2,185 rows in the old cluster, and 2,190 in the restored one. `watermark()` told the number in use both times.

**Cause.** The cut was where the ledger had numbered to, which can lie within a round. The old cluster's last stamp then grew past it, so `as_of` lowered the number. The restored stamp ended there.

**Fix.** Once its node has every acknowledged row in its state, a backup takes the first state whose order has no tail. The entry that makes a round leaves none, and a waiter sees
each entry's state, so load cannot starve it. No joint stamp grows past the end of a round. The backup had to wait for that round's verdicts anyway.

**Earlier releases' backups** do not record whether their round went on, so the same answer cannot be given. The number is sound if the last stamp is not joint, or has seen the watermark reach it,
as in a quiet cluster. Otherwise the restore notes it in a property, which later backups carry along, and `as_of` refuses it. That also hits some sound numbers, so the hint names the end of the gap, which has the same rows.

**Tests.** `BackupPastTest.asOfABackupsOwnWatermarkIsTheSameAfterItsRestore`, and `EarlyWatermarksTest.aBackupsWatermarkIsRefused…`. For the second, 0.5.0 took backups beside six feeds until `as_of` lowered one's number.
