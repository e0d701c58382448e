# Reading Kafka without losing rows or nodes

**Problem.** Retention before a partition's first commit lost 6 of 10 messages unreported, and a topic made again lost 120 of 200. A zstd topic of
148 kB ended every node. The password stayed in the ledger's log.

## Fetching

| Option | Why not |
|---|---|
| Fewer records in a poll | One record can name a gigabyte, which the consumer allocates before any hook runs. It has no setting against that. |
| A deserializer that throws when memory is short | The same |
| Rewriting answers beneath the consumer | Needs a constructor made for its tests, and unpacks a large batch again for each piece |
| **Kafka's consumer for the group, and our own fetches over its network layer** | Uses classes that Kafka does not promise to keep. An upgrade of the library may need changes, which the compiler shows. |

Own fetches also name the topic by id, show every missing offset, and bound the size of an answer: a TLS port read as plain claims about 350 MB.

6 million small JSON messages in four codecs, one node of 2 GB on a very busy machine: 19.7 s and 30.5 s of CPU with Kafka's consumer, against 18.3 and
16.7 s with 28.4 and 27.1 s of CPU. A first version counted 256 bytes for each message's objects, stored fewer at a time, and took a third longer on
three nodes; it now counts 72. With three brokers, killing one during a feed lost and repeated none of 200,000 rows.

## What Kafka forgets

Committing offset 0 at once would close only the first gap: Kafka drops a group's offsets with their topic, or after a week. So the ledger keeps the
topic's id and first offsets, from CREATE SUBSCRIPTION on. Every commit carries the id, since a late one for the old topic is accepted for the new.

## The password

A key from the secrets folder would leave clusters without one unprotected, and would open the log's copy for ever. Each subscription has its own key
instead, in a file that DROP SUBSCRIPTION deletes.
