# A test stopped a voter before the restored one counted again

**Found by** a full run of the checks beside other load. `OldDiskTest.aRestoredLeaderCatchesUpFromASnapshot…` got no majority for a minute.

**Cause.** The test waited for the restored node to have a snapshot, and then stopped another of the three. But the old folder mostly had one already: in five of six probes, and in four of those the node was not yet current.
If the other stopped before it had answered the survey, the restored node rightly waited for it. With two of three faulty at once, nothing is promised.

**Fix.** The test waits for a snapshot that the old folder lacks, and for the node to count as current. Both waits can fail, so it is stricter. The tester of the final record (a model) confirmed that the old test was wrong.
