# A subscription stands still while its one consumer is half cut off

**Found by** the record tester (a model).

**How it showed.** With five nodes and `consumers 1`, the consumer lost its links to three nodes. A message was not stored in 75 s, with no alarm, and was stored once the links were back.
With the last link cut too, another node stored it after 4 s.

**Cause.** The choice of nodes went by whether the ledger counts a node as up. One that reaches the ledger through another node is up, although it finds too few holders for its rows.

Its write waits without end, while the heartbeats of Kafka's client keep its partitions. `RETRY REJECTED`, and a node that reached no broker, kept their places in the same way.

**Fix.** A node that gets nowhere for 8 s (`ConsumerProgress`) lists itself in a catalog property, and no longer counts towards `consumers` (`Duty`). It goes on trying, so nothing has to decide when it may come back,
or what happens if all fail. If it hangs while another chosen node is not listed, a second thread takes it out of Kafka's group. It counts failures, so the existing alert fires.
No format changes: 0.6.0 ignores the property, and so does not stand in.

**Not chosen.**

- A short `max.poll.interval.ms`. One sweep over many brokers with a backlog can take longer than any useful limit, so sound consumers would be dropped.
- A node that suspects all chosen nodes consumes as well. Hundreds could then join the group, among them those that are themselves cut off.

**Cost.** While Kafka is down, or all writes wait, up to 8 more nodes try, with two ledger entries each. A delivery that takes over 8 s can be stored by several of them, and is then excluded as duplicates.

**A cut from one leader.** The tester of the feed fixes (a model) cut a consumer off from one partition's leader, but not from the group's coordinator. That partition went unread for over 41 s beside a sound stand-in.
Rounds that failed after 5 s did not count as hanging, and the consumer left the group only after 30 s of them. It now leaves after 10 s without a sound round, if a leader gave no answer and a node that is not stalled is chosen.
The 2 s beyond a stall let nodes that stall together hear of each other, so that not all leave. On the tester's script the longest delay was then 8 s, sampled every 4 s.
While such a cut lasts, the group can rebalance twice in about 11 s. `aConsumerThatCannotReachALeader…` was seen failing.

**Test.** `HalfCutConsumerTest`.

**A gap in the fix.** `HalfCutConsumerTest` failed once in a full check, at its retry, after 20 s. By reading, a retry whose query could not reach the rejected rows counted each failed query as progress, and hid its stall during the next.
`ConsumerProgressTest` shows that, and was seen failing.
