# Reports that had timed out went on running on all keepers

**Found by** two testers (models).

**How it showed.** After 24 tries of a costly report with a timeout of 1 s, most cores stayed busy, and a look-up in the view waited for over 20 s. Ten clients that read a past watermark left 342 s of work behind.

**Cause.** A read had an id only once it was open, so nothing could name its pages or its gap before that. All readers of a view shared one queue, and the race gave the same work to all three keepers.

**Fix.** [A read is a part of its query](../reads-belong-to-queries.md). Long pages have threads of their own, and gaps are queued by kind and priority. A slice that is given up stops its long steps and merges in the same way.

**Test.** `ReadsOfGroupsTest.costlyPages…` and `gapsEnd…`, `KeeperRetriesTest`, and the simulator's `NOTHING_OUTLIVES_ITS_READ`.
