# Merges filled a keeper's memory while readers held their parts

**Found by** a run on 60 machines of 2 GB, in the keepers' logs.

**How it showed.** Under many readers, steps failed again and again with "no memory left for the index of kept groups". Readers were refused, and scanned.

**Cause.** A merged run could take memory beyond the limit for new runs, since its parts were about to go. But a reader holds the parts until it is answered, and under load that takes seconds.
So merges filled the pool, and a new run found no room even for its index.

**Fix.** A merged run that finds no spare memory goes into a draft on disk. It takes the reserve only if it is tiny, or if the disk has no room.

**Test.** `RunStackTest.readersThatHoldThePartsOfMergesLeaveRoomForNewRuns`.

**Cost.** A keeper whose memory is nearly full writes more drafts.
