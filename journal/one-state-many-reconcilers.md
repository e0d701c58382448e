# One immutable ledger state, and parts that reconcile against it

**Problem.** Writing, judging, freezing, repair and reads all act on the ledger. Each must survive a missed
entry (a node that catches up from a snapshot), a repeated proposal (a timeout is not a failure), and must run in
the simulator. Query threads also need a consistent view while entries apply every few milliseconds.

**Options.** Only the third was built; the first two were rejected on these arguments, not on numbers.

1. *Hand each entry to each part as an event.* Every part then needs a second code path for snapshots and restarts,
   and that path is the one that runs least and matters most.
2. *A mutable state behind a lock.* A scan that holds the lock stalls the apply thread; one that does not can see
   a new watermark with an old live set, which returns a duplicate.
3. *An immutable state per entry.* A part looks at the newest state, does what is missing, and tries again.
   Restart, snapshot and normal running are one path. A reader keeps one reference, so the watermark and the live
   sets it sees belong together by construction.

**What makes it affordable.** Maps are persistent trees, so an entry copies O(log n) nodes for each extent it
touches. An extent's sequence numbers are an append-only array shared by all versions. A live set is copied only by
a round that adds losers to it.

**Ids are entry indexes.** A table's or an extent's id is the index of the entry that made it. It is never reused,
needs no counter, and tells a node whether an unknown id is in its future (id above its index) or gone for good.

**One codec.** Messages and entries are records, and one codec derived from their declarations writes them all. The
price: renaming a stored case or changing its components changes the format silently, so a stored data folder is
opened by a test.

**A trap avoided.** A `FileChannel` closes itself for all its users when one of them is interrupted, and interrupts
cancel queries. One cancelled scan would have closed an extent's log under its writer. Files are read through
`AsynchronousFileChannel` on the caller's own thread, which is not interruptible.
