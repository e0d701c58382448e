# A topic that was made again is not read while any live broker is unreachable

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** The node could not reach a broker that held nothing of the topic or the group. The new topic gave no row and no note until it could. 0.6.0 reads on: it came with 6b1e5f1b.

**Cause.** `Subscriber.consume` believes another topic id only after `KafkaTopic.newest` has heard from every broker. `TopicReader.leaveMissingOffset` asks the same before a rewind.

**Fix.** If a broker is silent, Kafka's controller is asked, through one that answers, how far that one has fetched the metadata log (`KafkaController`). If it has all that was decided before, its view counts.
Finding a start and going back use the same rule. A broker applies what it has fetched a moment later, and the controller does not report that.

**Not chosen.** Asking only the brokers that answer, or the topic's leaders, is not safe: a broker with an old view names the deleted topic, and itself as its leader. Topic ids have no order that would show this.

**Cost.** Up to 40 s for each silent broker, and three more requests.

**Still open.** The controller answers only an account that may describe the cluster, and not at all with ZooKeeper. Those subscriptions still wait for every broker.
Remembering which brokers have shown the known id would help them where one of those answers. That was not tried.

**Test.** `OffsetAccountingTest.aRemadeTopicIsReadWhileAnUnrelatedBrokerIsUnreachable`: first without that right, as a known bug, and then with it.
