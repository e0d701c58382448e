# A full node restarted with a smaller reserve, and took rows again

**Found by** a tester of the disk fixes (a model), by reading. A test then confirmed it.

**Cause.** The default was an eighth of what was free at the start.

**Fix.** The node's own files count too.

**Test.** `DiskRoomTest.aNodeThatHasFilled…`.

**Cost.** A start with under 8 GB free lists up to 8 GB of the node's files.
