# Partly open: freezing for an expiry on full disks

**Found by** the tester of the disk fixes (a model).

**How it showed.** After `EXPIRE BEFORE` on three full disks, all three reached 0 MB again and again. With a reserve of 112 MB and all rows still in logs, no space came back.

**Causes.** A segment asked for room only before it was begun. Up to twelve finished logs were kept as spares however full the disk was. And a log's expired rows go only after it has become a whole segment.

**Fix.** Each write of a segment asks for room, so the last 16 MB or so stay free. The disk is measured more often as it fills. Spares are deleted below 1.5 reserves.

**Still open.** A log whose segment is larger than the free space is never frozen, so its rows are not freed. The usual reserve of 1 GB holds any segment.
No fix was tried: it takes a stub that is made straight from a log, but a stub is named by its whole segment's checksum.

**Tests.** `SparesTest.noneWaits…`, and `DiskReserveTest.aLogThatIsLarger…`, whose last check is the known bug.

**Cost.** Below 1.5 reserves, new logs grow new files, which is slower.
