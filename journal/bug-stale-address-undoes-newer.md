# Another node's stale word could undo a member's newer address

**Found by** the ledger tester (a model), as a lead from reading. Shown on `Roster` alone, not on running nodes.

**How it showed.** A member moved twice before the ledger could record it. A node that had heard both moves learnt the first again from one that had missed the
second. It then took Raft's calls from the earlier process, and refused the later.

**Cause.** `Roster.learn` took over every announced address, and those have no order.

**Fix.** What a member has itself told this process stands, until the member or the ledger says otherwise.

**Test.** `RosterTest`. Its first case failed before.

**Not mended.** By reading: a member moves, and returns before the ledger has recorded that. A node that heard only of the move keeps the wrong address, and
a restarted one can learn it there. Their calls to that member fail until it introduces itself to them. Dropping an address because it is silent would let
a timeout give an earlier process its place back.
