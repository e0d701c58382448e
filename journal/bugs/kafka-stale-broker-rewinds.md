# One stale broker made a subscription read from before its start

**Found by** the connectors tester (a model).

**How it showed.** A broker was cut off from Kafka's controller. A consumer that asked it stored 1,000 old trades, and reported a loss that had not happened.

**Cause.** The old leader did not know the position's epoch, and answered that it was out of range. Every such answer led to the partition's first offset.

**Fix.** Before going back on that answer, finding a start or believing in a new topic id, all brokers are asked. The view with the highest epochs counts. Reading again begins at the subscription's start.
Waiting for a leader with the position's epoch was not chosen: a Kafka that is restored from a copy may never have one.

**Test.** `OffsetAccountingTest.aBrokerWithAnOldViewRewindsNothing`.

**Cost.** Those three steps need an answer from every broker that is listed as alive, or [the controller's word](kafka-remade-topic-waits-for-an-unrelated-broker.md).
