# What bounds each queue and retry

[A queue of readings](bugs/slow-reads-end-a-writer.md) grew without a bound, and a stale reading stopped the node. So each queue and retry that came after bb86c112 was read with two questions: what bounds it, and what becomes of work that has gone stale?
The projections' keepers are not in this list. "Mended" rows were changed, and the others were only read.

A loop's own queue has no bound. That is safe if whoever adds a task waits for it. It is not where the cluster goes on without a slow node, which is why the gaps all lay in the reading of keys.

## Keys and rounds

| Queue or retry | Its bound | Stale work |
|---|---|---|
| `KeyOffers`, early readings (mended) | One task for each extent. Later reports join it. | It takes the newest state, and leaves numbered rows to their round. |
| `KeySplitter`'s helpers (mended) | 256 parts each, and no early one beyond 16. A slice that is refused is withheld, and its shards ask for it in steps. | A part whose rows have verdicts, or lie beyond a closed extent's end, is not read. |
| `EarlyKeys`, keys in hand | A quarter of `judge.inboxBytes` | Dropped by their round, or by the next early reading. Keys of an older map are read again. |
| `Shuffle`, looks at new rounds (mended) | One task | It looks at the newest state only. |
| `KeySupply`, three loops (mended, and older) | 4,096 requests each, and then `57P03` | A request that has waited 30 s is not read. Its caller gave up after 2 to 10 s. |
| `SecondJudging` (mended) | Eight slices at once. One for each question, which repeats join. Two tries of each holder, and again when one is newly marked. | It ends at its next step once the round is covered. |
| `Rechecker`'s wait for the index | 200 ms | Refused |
| `PreviewKeys` | No queue: it works on the writer's blocks, up to 256 KiB. | |
| `OfferedKeys`, on the leader | 1 MiB | Dropped with each state that outdates them |
| `Previewer` | A quarter of `judge.inboxBytes`. A shard is asked once for a round, and only after it has judged the one before. | Dropped as the round is numbered. The leader ignores a late answer. |
| `Reporter`, unhurried reports | Emptied every 20 ms, by a loop that uses no disk | Harmless: they are settled already. |
| `Reporter`, repeats | One report for each extent, round and transaction | Forgotten once the ledger shows their effect |
| `Sequencer.advanceSoon` | One task | It looks at the newest state. |
| `AbsentCopies` | One question for each copy, and one mark for each node in 10 s | Answers count for a second. |

## Buckets and cold rows

| Queue or retry | Its bound | Stale work |
|---|---|---|
| `Checkpointer` | One try and one cooling at a time. It tries again after 5 s, without end, and raises an alarm. | The ledger refuses a result for another storage. |
| `PieceUploads` | 256 pieces at once, five failures or two for each holder, and ten minutes for a task | It stops asking once the leader, storage or table has changed. |
| `PieceHolder` | Three at work and 256 waiting. Results are kept 10 s. | A task for another storage fails after 5 s. One whose asker has gone still runs, and leaves an object that is named by its checksum. |
| `Cooling`, `BucketScrub` | Chains of steps, within a checkpoint's turn | What fails is left to the next checkpoint. |
| `S3Bucket`'s threads | One for each call, so its callers' bounds. Two tries, and two minutes. | The client ends the call. |
| `S3Buckets` | One link for each storage in use, and one thread for each admin's statement | Closed at the next use |
| `RangeFetcher` | Its queues' bytes are charged to the cache first. 64 requests, and a 128th of the heap, are out. | Failed unsent after 20 s |
| `ColdRead` | Four setbacks, 4 s of silence, or 15 s | Each attempt notices a cancel. |

## Sinks, and the rest

| Queue or retry | Its bound | Stale work |
|---|---|---|
| `SinkWriters` | One thread for each sink and turn | A stopped writer ends with its call to the target. The ledger and the target both refuse it. |
| `SinkWriter`'s retry | Without end, 1 to 5 s apart, with an alarm after 15 s | Each try claims the sink anew, and reads the target's position. |
| `MessageLanes` | Eight pieces of 256 KiB, on four threads | They fail with their transaction. |
| `LifetimeRules` | One pass at a time | The ledger checks each proposal. |
| `Activation`, `RestartMark`, `ZoneProbe`, `StampKeeper.forget`, `Scrubber`, greetings | One timer each, which is set when the last step has ended | Each step looks at the newest state. |
| `Outlet`, `Queues` | [Direct memory](direct-memory.md), by link and for the process | Dropped with their link |
| `Buffers`, `ScanCoordinator.askAgain`, `Worker.startOrDefer` | The pages and stages of running queries | They end with their query. |

## Options

| Option | Verdict |
|---|---|
| A capacity for every `Loop` | Not built. Most callers have nothing to do with a refusal, and a loop that blocks them could deadlock. |
| Only a check of staleness | Not enough. A disk that hangs never reaches the check, and each task keeps a ledger state alive. |
| Only a capacity | Not enough. A full queue of stale readings would keep a recovered disk busy, while new ones were refused. |
