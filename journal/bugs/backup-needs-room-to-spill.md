# Full disks stopped the backup that expiry waited for

**Found by** the tester of the disk fixes (a model).

**How it showed.** With under 2 GiB free on every node, `winnow backup` failed with `53100`. Tables with `expire_after_backup` could then free nothing.

**Cause.** Each part is sorted by `_seq`, and a large one spills.

**Fix.** When a part's sort has no room, `SortedSlices` halves the numbers that are left, as often as needed. All slices read at the part's watermark, and the part's rows are still checked against their count.

**Not chosen.** Letting backups spill into the reserve, which the ledger and the keys need.

**Tests.** `FullDisksTest.aBackupNeedsNoRoomToSpill` and `SortedSlicesTest`.

**Cost.** On full disks, each sort that fails is wasted work.
