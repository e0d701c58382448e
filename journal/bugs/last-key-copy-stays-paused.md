# A range's last copy stayed paused, and the watermark stood

**Found by** a tester of the disk fixes (a model), by reading. A test then confirmed it.

**Cause.** A shard that had paused for room and fallen far behind never went on, even if the other copies were down.

**Fix.** It stays paused only while another copy has room, or all are up.

**Test.** `DiskReserveTest.aPausedCopy…`.

**Cost.** Catching up can use the rest of its disk.
