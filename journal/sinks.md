# Sinks: the target keeps the position, and the ledger brackets it

## The problem

Each consumer of the winners wrote its own following job, and such a job counts money twice as soon as it stores its position apart from its rows.
A sink has to be right although its writer may stand still at any point and wake later, and although the target may forget or lose something.

## Where the position lives

| Option | Outcome |
|---|---|
| In the ledger alone | No. A crash between the target's commit and the ledger's entry repeats rows. |
| In a compacted topic of progress | Not built. It needs the right to make a topic, and reading it waits for other sinks' open transactions. |
| As a consumer group's offset, in the rows' transaction | Built. Kafka waits for an open transaction before it answers. But it forgets the offset after a week, and with the topic. |
| And in the ledger, as a pair: what is done, and where the next commit will end | Built. The target's position must be one of the two. A forgotten one is harmless if they are equal, and any other finding stops the sink. |

The pair costs one entry for each commit, at most four a second. That entry is also the ledger's fence: it is refused once another writer has claimed the sink, or it is disabled or dropped.
The target has a fence of its own, for a writer that stands still between that entry and its commit: Kafka's transactional id, or the number of Iceberg's next file of metadata, which a new writer takes at once with a conditional write.

Kafka's names come from the sink's name and not its id. With the id, a sink that was created again, after a restore above all, would have started from the beginning without a word.

`SinkRunTest` runs these steps under 4,000 seeds, with writers that fail or stand still around every call, and with repeated proposals.

## After a swap

The target has the old table's rows, and the new table has copies of those beside fed ones. A successor must write just the fed ones.

| Option | Outcome |
|---|---|
| Start at the swap's number | Built first, and [wrong](bugs/sinks-lose-rows-at-a-swap.md) if a row is fed before the swap or copied after it. |
| Keep each copy's spans of `_seq`, and write all other rows | Not built. A large transaction has many spans. And a row from before the swap that no query copied may be a client's own copy, or have been fed to both tables, so writing it can repeat it. |
| Leave out the keys that the old table has | Not built. That table may be gone, and a swap is the way to change a key. |
| Refuse the swap or the copy while a sink exists | Built first for copies. It misses all that happens between dropping one sink and creating the next. |
| **Count the copied rows, and let the successor compare** | Built. The table's raw rows below the swap and the last copy must be exactly that many. So one number parts the two kinds, or the sink stops. |

The counts are catalog properties, one for each transaction, so a proposal that is repeated adds nothing twice. A copy is noted as unknown before its commit, and gets its count after it.
A crash in between leaves it unknown, which stops a successor. A copy notes itself and then looks for a successor, and a successor does the reverse, so they cannot both go ahead.

Only tables that have had a sink are followed, so other copies cost nothing. A copy through another table or a join counts as unknown. Rows that a client loads after the swap cannot be told from fed ones, and are written.

## In the simulator

A writer blocks, and the simulator has one thread. Rewriting it as a state machine would have meant wrapping Kafka's and Iceberg's blocking libraries too.
Instead `SimThread` runs the real `SinkWriter` on a thread that takes turns with the world's, so it pauses and dies with its process, and a seed still repeats.
The Iceberg outlet is the real one, over `SimStore`. Kafka is a model of its transactions. A scan stands in for `WinnerReader`, which needs SQL, and the sinks' table does not expire. `HistoriesOfSinksTest` covers those two.

Random pauses rarely hit the moment between the ledger's answer and the target's commit, so writers are also harmed just there. 150 seeds passed, and 10 from each of the five later millions. None found a bug.

| Planted bug | Seeds that failed |
|---|---|
| A new writer goes on from the ledger's position, and not the target's | 12 of 12 |
| Iceberg's metadata is written without the condition | 0 of 30 at first: a stale writer's file is right for its own position. With an invariant that no file is written twice, 2 of 6. |
| It is not read back after the conditional write | 0 of 12, and 1 of 30 once harm favoured the moment after a claim |

## Beside other features

| Feature | What a sink does |
|---|---|
| Amendments | It writes every winning version. Those of one row share a partition, but not a key, since compaction would keep only one. |
| Expiry | A retention waits for `hold_expiry` of counted time. Then the floor passes, and the sink counts as stopped by that fact alone. `EXPIRE BEFORE` is refused. A first idea, to keep rows until they are older than retention plus hold, gave no time at all when a retention was set on old rows. |
| Closing | Nothing. |
| Swaps | It follows its table by id, finishes that table's rows, and stops. The new table's sink may go on in the same lake only if [its columns have the same ids](bugs/lake-field-id-given-again.md). |
| Changed columns | Each commit has today's. Reading with the columns of each row's time would have made a new sink replay every old schema to a registry. Kafka's keys have no names, so a rename moves no key. Apicurio 2.3, set to `BACKWARD`, took widened, dropped and added columns. It refused a name that came back with a narrower or another type, and the sink retried with that answer as its error. |
| The past | It reads today's state between two numbers, so the floor that it checks is the one that it reads with. |
| Large transactions | They may span commits, as they span watermarks. Kafka aborts a transaction after a minute. |
| Cold rows | They are read like any others. |
| Rights | Admins only. The first `sys.sinks` showed every role all sinks, as stopped, since it took a hidden table for a dropped one. A tester found that. |
| Backup and restore | Sinks are named and not restored. Nodes that are put back to copies keep the cluster's id, so the ledger [keeps a dropped sink's position](bugs/sink-trusts-its-targets-position.md). The target's position names the old cluster, so a new sink stops until it is given a start. A lake that is ahead of the backup [needs a new URL](bugs/lake-duplicates-after-restore.md). |
| A full disk | A sort that cannot spill is halved. Files for Iceberg are made in memory. A node whose reserve was set above its free space refused inserts, and both sinks still wrote a backlog of 400,000 rows of 400 bytes. With no byte left, the ledger could not note commits, which was not tried. |
| A wrong clock | It changes `lag_ms`, and the times of messages and snapshots. Under `faketime`, Kafka refused messages that were two days ahead, and the sink retried. It took those that were 30 days behind, which a topic's retention counts as old. For Iceberg, see below. |
| A half-upgraded cluster | The statements are refused until it is finalized, on old nodes and new. Tried from 0.7.0. Export works through both. |

Iceberg's library reads the clock itself, and refuses a snapshot over a minute older than the last. So one commit under a clock that was ten minutes fast stalled the sink for ten minutes, while it held back expiry.
Clamping the stored times to now would have let a slow clock rewrite true ones. A clearer error was the first fix, but a clock that is a year fast would still have cost the lake.
Now the library is handed a copy whose times are moved back, and they are moved forth again before the write: the lake's time stands still until the clock has caught up.

## On real programs

Three nodes fed resends into both sinks, with a Kafka broker, MinIO, Confluent's Python consumer and pyiceberg, all on four busy cores. In each of two runs, each fault came twice.

| Fault | Seconds until both sinks had written later rows |
|---|---|
| Either sink's node stopped, and woken after another had taken over | 1.9 to 6.2 |
| Either sink's node killed | 1.3 to 2.0 |
| The leader killed | 1.3 to 3.9 |
| The broker killed and started again | 15 to 18 |
| MinIO killed and started again | 1.3 to 2.3 |

The topics had each of the 32,493 and 39,571 winners once, and in order. All 117 and 135 snapshots equalled `winnow.as_of`.
Avro went through Apicurio and Confluent's deserializer with every type. The network was cut only in the simulator.

## Speed

`scripts/out-speed.sh` has the runs.

**Kafka.** With one thread that sent all messages, that thread took 2.1 µs a row, nearly all in Kafka's producer, which is about the whole budget of 500,000 rows a second. Now the readers' threads format,
and four lanes share the partitions. On four busy cores that gained nothing (380,000 rows a second before and 360,000 after), and the first design was not timed on more.
On 32 cores, with 5 nodes and a broker beside feeds of 500,000 rows a second, the lag rose to 3.6 s while broker and nodes were cold, and fell to 0.6 s or less within 30 s, in each of three runs. So the top rate is only about 600,000.

Reading and sending take turns, and that stands in the way: the query for 262,144 rows took 160 ms, most of it a shuffle for `ORDER BY _seq`. Even 2,000 rows are shuffled. A merge of the extents, each of which is in order, would avoid that.

**Iceberg.** One thread encodes and uploads, without a sort. It wrote 19.9 million rows in 35 s on four busy cores that also ran the store, and pyiceberg's count and sum were the table's.

## Left out

Partitions, compaction and deleting files in Iceberg, and catalogs. Sinks of views. Changing a sink's options in place.
pyiceberg 0.11 cannot read the 4-byte bounds of a column that has become a long. Writing no bounds for integers would hide that, and would cost every table its pruning.
