# A node offered room for a split that it had just refused

**Found by** a tester of the disk fixes (a model), by reading. A test then confirmed it.

**Cause.** A split and a shard's rewrite shared one note of what had not fitted, so the smaller need replaced the larger.

**Fix.** Each has its own.

**Test.** `DiskRoomTest.aSmallRewrite…`.

**Cost.** None.
