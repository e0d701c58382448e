# A block listed a floor that it did not read by

**Found** as a lead, and confirmed by the test.

**How it showed.** In a block that began before an expiry, `_seq >= (SELECT floor FROM sys.tables)` left out rows that the block still had.

**Cause.** `sys.tables` gave the newest floor.

**Fix.** A block lists only the moves of the floor that its watermark covers, as it does with closings. Once rows are freed it lists their floor, since it can read only from there. The counts of rows stay today's.

**Test.** `FollowingJobsTest.aBlockListsTheFloor…`.
