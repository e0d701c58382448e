# A topic that was made again is not read while any live broker is unreachable

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** The node could not reach a broker that held nothing of the topic or the group. The new topic gave no row and no note until it could. 0.6.0 reads on: it came with 6b1e5f1b.

**Cause.** `Subscriber.consume` believes another topic id only after `KafkaTopic.newest` has heard from every broker. `TopicReader.leaveMissingOffset` asks the same before a rewind.

**Fix.** If a broker is silent, Kafka's controller is asked, through one that answers, how far that one has fetched the metadata log (`KafkaController`). If it has all that was decided before, its view counts.
Finding a start and going back use the same rule. A broker applies what it has fetched a moment later, and the controller does not report that.

**Not chosen.** Asking only the brokers that answer, or the topic's leaders, is not safe: a broker with an old view names the deleted topic, and itself as its leader. Topic ids have no order that would show this.

**Cost.** Up to 40 s for each silent broker, and three more requests.

**Second fix.** The controller answers only an account that may describe the cluster, and not at all with ZooKeeper. So the ledger keeps which of the topic's leaders have shown its id (`InformedBrokers`).
A broker's view never goes back, so another id from one of them is a later topic's.

**Still open.** If none of those answers either, the subscription waits for every broker. Say that broker 2 has shown id K and is now silent, and broker 1 shows X. Either X replaced K, and must be read.
Or K replaced X while broker 1 was cut off from the controller, and X's messages are from before the subscription. The answers are the same. Asking every broker for the first id would narrow this further,
but a silent one would then hold up CREATE SUBSCRIPTION.

**Test.** `OffsetAccountingTest.aRemadeTopicIsReadWhileAnUnrelatedBrokerIsUnreachable`: with such a broker, without one as a known bug, and then with the right to ask the controller.
