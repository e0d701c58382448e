# A split of which only half fitted was copied again and again

**Found by** the tester of the disk fixes (a model). It came with [the account of the disk](repair-fills-the-disks.md), and was never released.

**How it showed.** One of three nodes had room for one half of a range. Every 12 s all three copied the halves and deleted them, and the alarm came and went.

**Cause.** `ShardRoom` remembered only the size of the refused half. Once the other half was deleted, that much was free.

**Fix.** The refusal counts all of the node's learners.

**Test.** `DiskReserveTest.aSplitOfWhich…`. There both halves are refused at first. Only the tester's case has a half that is finished and then deleted.

**Cost.** A node that was refused several ranges at once waits for room for all of them, or for ten minutes.
