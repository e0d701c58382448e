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

**Limits.** A consumer that reaches the group's coordinator, but not a partition's leader, holds that partition for 30 s at a time and then leaves it to the others for 10 s. That case was not run.

**Test.** `HalfCutConsumerTest`.

**A gap in the fix.** `HalfCutConsumerTest` failed once in a full check, at its retry, after 20 s. By reading, a retry whose query could not reach the rejected rows counted each failed query as progress, and hid its stall during the next.
`ConsumerProgressTest` shows that, and was seen failing.
