# An old table that answered at a backup's watermark was refused there after its restore

**Found by** a tester (a model), who saw it once.

**How it showed.** A table whose columns 0.5.0 had changed answered `as_of` its cluster's last watermark, and was `22023` there after a whole restore. The hint named a number in the restore's gap, which is refused too.

**Cause.** Such a table's past is in doubt, but the present watermark passes. A restore moves the present across its gap without adding a row.

**Fix.** A backup's watermark counts as the end of its gap, in that test and in the hint. Once a row has come it is refused, as it was in the old cluster.

**Test.** `OldFactsTest.anAlteredTableAnswers…`.
