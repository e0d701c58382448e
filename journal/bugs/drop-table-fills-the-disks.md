# Open: the rewrite after DROP TABLE fills the disks

**Found by** the tester of the core (a model).

**How it showed.** Three nodes had twice their reserve free. After a table with 3% of the keys was dropped, all disks filled up for good, and every write failed with `57P03`.

**Cause.** `Shards.shedSpentKeys` begins a second copy of a shard without asking whether it fits: the test confirms that. By reading, a copy that runs out of space is tried again for ever, and never freed.

**No fix was tried.** The rewrite should wait until the shard fits above the reserve, and be discarded if the room goes meanwhile.

**Test.** `DiskReserveTest.theRewriteAfterADrop…`, as a known bug. It shows a copy larger than the free space, and not the outage.
