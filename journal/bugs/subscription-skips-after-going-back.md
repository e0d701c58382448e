# A subscription skipped the messages that its cluster had lost

**Found by** a tester of the operator's tools (a model), with a real broker. Earlier releases have it.

**How it showed.** All nodes were put back to copies, or damage was accepted. The topic had 300 messages, and the table the first and last 100, with no rejected row and no alarm.

**Cause.** Kafka keeps the offsets, and does not go back with the cluster. A commit's label named only the topic and the offset, so the lost history's commit was believed.

**Fix.** From level 4, a label ends with a bookmark of the ledger, taken once the node has applied the rows' entry. A commit whose bookmark the ledger lacks is a stranger's, and the partition is read from the subscription's start.

**Not chosen.** Offsets in the ledger would go back with it, and spare that second reading. They cost an entry for each batch of each node.

**Cost.** A consumer waits for its own node's watermark before it commits. A commit from before the upgrade was finalized has no bookmark, and is believed until the next, at most 5 s after its partition is assigned.

**Test.** `OffsetAccountingTest.aClusterThatWasPutBack…`.
