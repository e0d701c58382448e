# Open: plain loading ends a small node of a small zone

**Found by** the tester of the storage fixes (a model), in 0.4.0 too.

**How it shows.** With 20 nodes of one zone and 2 of another, all of 256m, a node of the small zone ends with a full heap after about 60 million rows. It does not without zones.

**Cause.** Key ranges are spread over zones first, so those two nodes judge far more of them than the others. Each key index has buffers of a fixed size, which no share of the heap counts.
In a dump of 84 MB, the writers and cursors of about 60 merges had 37 MB, and the logs of 40 indexes had 9 MB.

**Wrong guess.** That the extra copies of rows did it.

**No fix was tried.** Either a node's merges should draw their buffers from the index's share, or a node should take at most so many ranges, whatever its zone.

**Test.** `PlacementTest.aNodeOfASmallZoneJudgesNoMoreRangesThanItsHeapIsMeantFor` is expected to fail. It shows the uneven spread, and not the crash, which takes 22 processes.
