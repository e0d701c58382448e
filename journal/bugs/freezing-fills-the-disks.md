# Freezing for an expiry on full disks

**Found by** the tester of the disk fixes (a model).

**How it showed.** After `EXPIRE BEFORE` on three full disks, all three reached 0 MB again and again. With a reserve of 112 MB and all rows still in logs, no space came back.

**Causes.** A segment asked for room only before it was begun. Up to twelve finished logs were kept as spares however full the disk was. And a log's expired rows go only after it has become a whole segment.

**Fix.** Each write of a segment asks for room, so the last 16 MB or so stay free. The disk is measured more often as it fills. Spares are deleted below 1.5 reserves.

A log now closes at a quarter of its writer's reserve, which is the former 256 MB at the usual reserve of 1 GB. Before, one feed filled three disks of 200 MB with a single log, and `retention` never freed them.

**A log that is still too large,** as one long statement makes it, was never frozen. And since rows were freed only once all their extents were frozen, it kept the table's other expired rows on disk too.

Rows are now freed after their logs have failed to freeze for 20 s. A restore already left freed rows in logs, so reads needed no change. The other segments become stubs, which mostly makes the room.
A log that is wholly freed, and has failed once, is frozen as a stub: a segment with zeros for all but the keys is drafted, and cut down within its own file. A second file for the stub would have needed the keys' size twice.
Freezing and freeing in one entry was the plan, but would have left a log that straddles the floor in the way of all others.

**Limits.** The stub's keys must fit. The freed rows' times become unknown, so a read from before an expiry is refused even if its dates exclude them. It needs level 4.

**Tests.** `SparesTest.noneWaits…`, `FullDisksTest.aSmallDiskThatOneFeedFilled…` and `aLogThatIsLarger…`, and `DiskReserveTest.aLogThatDoesNotFit…` and `aLogThatIsLarger…`.
The last used to ask that a segment be made in less room than it takes, with no expiry. It now expires the rows, keeps its check of the least free space, and rebuilds the index from the stub.

**Cost.** Below 1.5 reserves, new logs grow new files, which is slower. Disks of under 8 GB get more and smaller segments, down to 4 MB of rows each.
