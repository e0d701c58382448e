# A query waited for its own node's hung disk, past its timeout

**Found** as a limit of [the fix for shuffles](hung-disk-holds-shuffles.md).

**How it showed.** A query that spilled on the node that its client used waited until that disk answered, even past `statement_timeout` or a cancel.

**Cause.** The query's own thread made the call, and nothing can end a thread that is inside one.

**Failed attempt** (2b8d886). `DiskThreads` creates, writes, reads and closes spill files, with one thread for each core and at least four. The query waits for it, and stops waiting when it ends. A call that has not begun
is then dropped, so a hung disk holds at most one block for each thread. Nobody waits for a file to close.

**Not chosen.** Refusing to spill while the disk seems hung: the queries of the first 10 s still wait, and one slow sync would fail all that spill.

**Test.** `HungDiskTest.aQueryWhoseOwnNodesDiskHangsEndsAtItsTimeout`.

**Why it was undone.** A query of `OracleTest` that spills small blocks then passed its timeout. Two wake-ups for each block. With twice as many busy threads as cores on the machine, a spilling `GROUP BY`, window and join of 1.5 million rows took 2.7, 1.5 and 1.9 times as long.
An idle machine was not measured.

**Fix.** The same threads, but a spill file gathers up to 32 KiB in memory for each visit to the disk, and is not even made for less. That memory is not reserved.

**Cost.** Two wake-ups for each write of 32 KiB or more, and for each block that is read from the disk.

**Limits.** Without a timeout or a cancel the query still waits.

**The same mistake** was found by reading in `Spool`, which holds a large transaction's rows. That does use `DiskThreads`, at two wake-ups for each piece.
Test: `HungDiskTest.aLargeInsertWhoseOwnNodesDiskHangsEndsAtItsTimeout`.
