# The rewrite after DROP TABLE filled the disks

**Found by** the tester of the core (a model).

**How it showed.** Three nodes had twice their reserve free. After a table with 3% of the keys was dropped, all disks filled up for good, and every write failed with `57P03`.

**Cause.** `Shards.shedSpentKeys` begins a second copy of a shard without asking whether it fits: the test confirms that. By reading, a copy that runs out of space is tried again for ever, and never freed.

**Fix.** `ShardRoom` begins a rewrite only if the keys that stay fit above the reserve, and discards it if the room goes. On a disk that refuses rows anyway, it may use half of the reserve.

**Failed attempt.** Deciding by a measurement of up to a second ago. A successor that is discarded at once still takes its share of memory, so the other shards wrote out their memtables. The disk is now measured again first.

**Test.** `DiskReserveTest.theRewriteAfterADrop…`.

**Cost.** Spent keys stay, with an alarm, while the rest of their shard does not fit on the disk a second time.
