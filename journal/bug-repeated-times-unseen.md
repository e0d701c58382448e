# Open: repeated times that no leader sees

**Found by** the tester of the ledger fixes (a model).

**How it shows.** Most clocks go back, and all nodes restart just after. Or they go back by under a second, and the leader pauses. `as_of` a time that was repeated
meanwhile is not refused, and gives the watermark of its first coming.

**Cause.** Only a leader notes a repeated time, and only while the clocks are still behind. Voters ask the clocks every 2 s. What they saw while idle is in memory only,
so by the code a leader that started since then knows a repeat only by the last stamp.

**Attempt.** [`ShownTimes`](bug-idle-clocks-go-back.md) narrowed the pause. In the simulator a jump of 0.7 s with a pause at once is now refused. Of 40 pauses that began
up to 1.9 s after the jump, 4 still left a stale time. A new leader could note a jump that it saw as a follower, which was not tried. Clocks that go back and catch up
while no node runs leave no trace at all.

**Test.** `ClocksGoBackTest.aTimeThatIsRepeatedWhileAllNodesRestartIsNotStale` and `aTimeThatIsRepeatedWhileTheLeaderPausesIsNotStale` are expected to fail.
