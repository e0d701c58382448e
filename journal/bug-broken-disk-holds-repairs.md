# A node with a dead or read-only disk kept its copies, and held up other nodes' drains

**Found by** the tester of the core (a model).

**How it showed.** The node stayed up and not writable. After 190 s its rows were still a copy short, and the drain of a healthy node that shared a segment with it did not end.

**Cause.** The repair planner counts on every holder that is up, and only [a hung disk](bug-hung-disk-holds-repairs.md) got its node marked down.

**Fix.** After three test writes in a row have failed, 10 s apart, a node withholds its signs of life in the same way. Repair then goes as for any node that is down, so
a copy is dropped only once the others are vouched for. A lack of space, descriptors or memory does not count. The node stays up, or comes back, while it has rows that no
other node which is up and writable has: a read-only disk can still serve and lend them. Test writes now also run while other writes keep failing, which used to put them off.

**Not chosen.** Moving the rows of every node that is not writable: full disks would fill the others. A new flag in the ledger: it changes the stored state. Draining the node: that cannot be undone.

**Tests.** `DiskHealthTest`, `DeadDiskTest.aNodeWithABrokenDisk…`. With the tester's scripts on ext4, the copies were whole within 100 s and the drain took 3 s.

**Cost.** As with a hung disk, the node's clients' advisory locks can be taken over, and tables that they are still building can be abandoned.

**Limits.** A disk that nothing writes to is not noticed. The kind of failure is told from the system's English text and from the free space. Repair does not fetch from the node while it is down,
even if the other holders' copies are damaged.
