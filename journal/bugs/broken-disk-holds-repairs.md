# A node with a dead or read-only disk kept its copies, and held up other nodes' drains

**Mended** by [a later fix](dead-disk-keeps-its-copies.md). This is the attempt before it.

**Found by** the tester of the core (a model).

**How it showed.** The node stayed up and not writable. After 190 s its rows were still a copy short, and the drain of a healthy node that shared a segment with it did not end. Draining the broken node ended both.

**Cause.** The repair planner counts on every holder that is up, and only [a hung disk](hung-disk-holds-repairs.md) gets its node marked down.

**Failed attempt** (be79e16). After three failed test writes, the node withheld its signs of life in the same way, unless no other node had its rows. The copies were then whole within 100 s.

The tester of the disk fixes (a model) found that worse. The node went on taking its clients' rows, and, by reading, the leader closes the extents of a writer that is down, every second. With 20 tables, 46 extents became 1,495.
With 200 tables and slow syncs, writes failed through every node, even after the fault had ended. So it was undone. That churn [has been stopped since](down-writer-churns-extents.md), but the attempt has not been repeated.

**Not chosen.** Moving the rows of every node that is not writable: full disks would fill the others. Draining the node unasked: that cannot be undone.

**Test.** `BrokenDiskTest`. It shows the copies that stay, and not the drain.
