# A message that a retry had taken is retried again

**Found by** the tester of the Kafka fixes (a model). **Open,** with no test or attempt yet. It was not tried on 0.6.0.

**How it shows.** `RETRY REJECTED` takes a message. `NAME_rejected` is closed by `kafka_time`, and a reset of the group has the topic read again. The next retry takes the message again.

**Cause,** only read. Its second rejected row gets the first open time, and `NAME_retried` is matched by that time.
