# `start_time` did not hold for a topic that was filled later

**Found by** the feeds tester (a model).

**How it showed.** A topic was made after its subscription and filled with history, which was stored and won its keys.

**Cause.** The time became offsets once, at CREATE SUBSCRIPTION. Later topics and partitions began at 0, and a partition with no late enough message at its end.

**Fix.** Each partition passes over messages until its first one from that time on. Its commits say whether that has come.

**Test.** `OffsetAccountingTest.aStartTimeHoldsForHistoryThatComesLater`.

**Cost.** Such history is fetched and dropped. Until an upgrade is finalized, a partition has no commit before that first message.
