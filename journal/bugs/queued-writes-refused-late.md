# Without a majority, queued writes were refused a few at a time

**Found by** the record tester (a model).

**How it showed.** Sixteen feeds copied through one node of `512m`, and the other two were killed. The last answers took 40 s, and some were `53200`. Nothing was lost.

**Cause.** A write's 8 s began only when its table's writer took it. Two queues come before that, for memory and for admission, and each batch that left them got a new 8 s.

**Fix.** Time without a leader counts from a write's arrival at the writer, admitted or not. A commit that waited 4 s or more for memory is refused if there is no leader when its turn comes.

**Not chosen.** Refusing every new write at once during an outage: clients would spin, and a write sent just before an election ends would fail.

**Tests.** `LeaderlessWriterTest.writesThatQueue…` for admission, and `QueuedCommitsTest` for memory. Each failed without its part of the fix.

**Cost.** A commit that overload has kept waiting for memory for 4 s gets `57P03` if its turn falls in an ordinary election.
