# A topic that was made again is not read while any live broker is unreachable

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** The node could not reach a broker that held nothing of the topic or the group. The new topic gave no row and no note until it could. 0.6.0 reads on: it came with 6b1e5f1b.

**Cause.** `Subscriber.consume` believes another topic id only after `KafkaTopic.newest` has heard from every broker. `TopicReader.leaveMissingOffset` asks the same before a rewind.

**Open.** Asking only the brokers that answer, or the topic's leaders, is not safe: a broker with an old view names the deleted topic, and itself as its leader. Topic ids have no order that would show this.

**Test.** `OffsetAccountingTest.aRemadeTopicIsReadWhileAnUnrelatedBrokerIsUnreachable`, a known bug.
