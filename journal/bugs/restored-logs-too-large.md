# A whole restore wrote logs that a small disk could not expire

**Found by** the operator tester (a model).

**How it showed.** 96 MB were restored onto a disk of 160 MB, as one log. It had no room to be frozen, so an expiry freed nothing and writes stayed refused.

**Cause.** [Feeds' logs](freezing-fills-the-disks.md) close at a quarter of the reserve, but a restore had its own limit of 256 MB.

**Fix.** Both ask `DiskRoom`.

**Cost.** More extents after a restore onto disks of under 8 GB.

**Test.** `SmallDiskRestoreTest`, which failed without the fix.
