# A subscription stands still while its one consumer is half cut off

This bug is open.

**Found by** the record tester (a model).

**How it showed.** With five nodes and `consumers 1`, the consumer lost its links to three nodes. A message was not stored in 75 s, with no alarm, and was stored once the links were back.
With the last link cut too, another node stored it after 4 s.

**Cause.** `Subscribers.chosen` goes by whether the ledger counts a node as up. One that reaches the ledger through another node is up, although it finds too few holders for its rows.

**No fix was tried.** Two were considered:

- The consumer gives up its place through the ledger. That needs a new entry, and rules for taking the place back and for when every node gives up. Time was too short to test it.
- A node that suspects all chosen nodes consumes as well. Hundreds could then join the group, among them those that are themselves cut off.

**The same elsewhere,** read but not run: `RETRY REJECTED` runs only on the first chosen node, and a chosen node that cannot reach the brokers keeps its place too.

**Test.** `HalfCutConsumerTest`, which is expected to fail.
