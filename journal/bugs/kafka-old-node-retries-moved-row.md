# 0.6.0 retried a rejected message under a wrong time or offset

**Found by** the tester of the feed fixes (a model). It was never released.

**How it showed.** During an upgrade, a node of 0.6.0 ran a retry with `$time` or `$offset` in the key. Different messages became one row, and a later good one was excluded.

**Cause.** A new node had [moved their rows out of a closed period](kafka-closed-rejected-table.md), with the true values only in `error`. 0.6.0 takes them from the key.

**Fix.** Until the upgrade is finalized, only rows that no retry reads are moved: notes, and messages without a value.

**Not chosen.** 0.6.0 passes over a row whose error says that the message is too large. With that wording, its retry would end without having tried the message.

Nor does it help to move the row only if the map has no `$time`, or once every node runs the new release: the map can be altered, and the way back is open until finalizing.
To spoil `raw`, so that 0.6.0's retry records an error, would lose the message's bytes for anyone who goes back.

**Cost, and still open.** Until then a bad message of a closed period stops its subscription, as in 0.6.0. It goes on after finalizing.

**Test.** None now: the wait went [with level 1](../level-1.md), since no node runs beside 0.6.0.
