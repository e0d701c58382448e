# After a short pause, the former leader refused every read and write

**Found by** the connectors tester (a model), while pausing nodes under changes of rights.

**How it showed.** About once in 20 pauses of 1.3 s, the node gave `57P03` from then on, and made no repairs. The others listed it as up. A heap dump had the new leader's term with no leader and the highest count.

**Cause.** It heard its successor, beat once more before Ratis stepped down, and heard the same pulse again. `Upstream.resign` then voided the term of the last pulse, which was the successor's.

**Fix.** It voids only a term that it led.

**Not chosen.** Letting no beat lower the term. Terms do go back after `accept_damage`.

**Test.** `UpstreamTest.aDeposedLeaderThatBeatOnceMoreFollowsItsSuccessor`.

**Cost.** None.
