# Ratis could deadlock as it closed, and took the voter's loop with it

**Cause.** In Ratis 3.3.0, `SegmentedRaftLog.close` holds the log's write lock while it waits for the thread that evicts its cache, and that thread takes the same lock. A voter closes Ratis after
every fault, on the loop that also answers restarted voters. `ClosingTest` forces that order, and without the fix both threads wait for good.

**Fix.** The state machine ends the evicting thread as it is closed. Ratis does that before it closes the log, also when it shuts itself down, and `ClosingTest` tries both. `RatisShutdown` closes on a thread of its own, for which the loop waits 5 s at most, since closing has other waits without a limit. Ratis is
not started again before the old one has ended.

**Not chosen.** Stopping the process when closing hangs: a disk that only pauses would cost a node. Interrupting the closing thread: the old server could then still apply entries beside the new one.

**Wrong at first.** The thread was ended only when the node closed Ratis. If Ratis had begun by itself, the test never ended.
