# Repair filled the disks

**Found by** the tester of the core (a model).

**How it showed.** One of four nodes went down, with disks 86% full. Within 45 s the others had no byte free, and every write failed with `57P03`.

**Cause.** A node learns a key range without asking whether it fits: the test confirms that. By reading, copies of rows are also fetched down to the very mark at which a node stops taking new rows.

**Fix.** `DiskRoom` is one account of free space, in which each use leaves more than those that matter more. Copies leave 1.5 reserves. A learner goes on only while
the rest of its range fits, judged by the node's other shards. A node tells the ledger what it lacks room for (`Member.lack`, level 2), so the planners take its learners away and choose others.
Merges, spills and spools keep to the account too.

**Not chosen.** Only stopping early, without telling the ledger: the planners would choose the same writable node for ever, although another has room. That is what happens at level 1.

**Tests.** `DiskReserveTest.repairLeaves…` and `repairGoesRound…`, and `MergesTest.aMergeIsGivenUp…`.

**Cost.** Copies stay missing, and drains and splits wait, where they would have fitted into the reserve. A node that gave up a copy is passed over for ten minutes, unless room comes.
Without merges, a look-up searches more runs.
