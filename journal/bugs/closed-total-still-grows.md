# A closed period's total still grew

**Found by** the positions tester (a model).

**How it showed.** An admin closed a day while feeds sent it, and read its total: 570,000, and a moment later 760,000.

**Cause.** A closing fences later rows, but rows that were numbered before it could still lie above the watermark.

**Fix.** A live read waits until the watermark covers every closing in its catalog, as it does for a transaction with rows and changes. A block that has its watermark already
lists only the closings which that covers. The entry is unchanged, so the fix holds beside 0.6.0 for reads through upgraded nodes.

**Not enough.** Delaying the statement's acknowledgement. `close_after` has none, and the wait would have to end some time.

A first test paused one node of three to hold the verdicts back, and passed without the fix: a key shard has at least two copies.

**Tests.** `ClosedTotalsTest`, and `FollowingJobsTest.aBlockFindsAPeriodClosedOnlyIfItSeesAllItsRows`.

**Cost.** While the watermark stands below a closing, live reads of all tables wait, and are refused after 10 s.
