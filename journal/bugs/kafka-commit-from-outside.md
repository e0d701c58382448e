# A commit from outside skipped messages

**Found by** a reviewer of the code (a model).

**How it showed.** After the group's offsets were reset to the end, ten messages were neither stored nor named.

**Cause.** A commit without a label was trusted.

**Fix.** Only a commit whose label names the topic's id counts. Once an upgrade is finalized, the label repeats the offset too. After any other, the partition is read from the subscription's start.

**Test.** `OffsetAccountingTest.aCommitFromOutsideMovesNothing`.

**Cost.** All that is read again is stored as duplicates. A reset can no longer skip messages on purpose.
