# A job's read of the past crossed a swap unchecked

**How it showed.** A table was swapped twice. At a watermark between the swaps, `_seq >= n` with a position from before the first gave the copied rows again.

**Cause.** The check looked up the history of the table's present name, which it had got only in the second swap.

**Fix.** `PastNames.replacedAt` goes by the name that the table had at the watermark.

**Test.** `FollowingJobsTest.thePastGoesByTheTableThatHadTheNameThen`.
