# Partly open: freezing for an expiry on full disks

**Found by** the tester of the disk fixes (a model).

**How it showed.** After `EXPIRE BEFORE` on three full disks, all three reached 0 MB again and again. With a reserve of 112 MB and all rows still in logs, no space came back.

**Causes.** A segment asked for room only before it was begun. Up to twelve finished logs were kept as spares however full the disk was. And a log's expired rows go only after it has become a whole segment.

**Fix.** Each write of a segment asks for room, so the last 16 MB or so stay free. The disk is measured more often as it fills. Spares are deleted below 1.5 reserves.

A log now closes at a quarter of its writer's reserve, which is the former 256 MB at the usual reserve of 1 GB. Before, one feed filled three disks of 200 MB with a single log, and `retention` never freed them.

**Still open.** A log whose segment is larger than the free space is still never frozen. The limit does not prevent one in these cases:

- One statement is larger than the reserve. Logs end only between statements.
- A holder's reserve is far below its writer's, or `extent.bytes` is set higher.
- An earlier release wrote the log.
- Other files have taken the reserve. By reading, these could be the segments of many logs that are frozen at once, since none claims its room beforehand.

A fix is left, and was not tried: a stub that is made straight from a log. A stub is named by its whole segment's checksum, so the segment would be encoded and only the stub's stretches kept.
The ledger would have to freeze and free the extent in one entry, since today it frees only what is frozen. That would not help a log with some rows that have not expired.

**Tests.** `SparesTest.noneWaits…`, `FullDisksTest.aSmallDiskThatOneFeedFilled…`, and `DiskReserveTest.aLogThatIsLarger…`, whose last check is the known bug, with one statement of three reserves.

**Cost.** Below 1.5 reserves, new logs grow new files, which is slower. Disks of under 8 GB get more and smaller segments, down to 4 MB of rows each.
