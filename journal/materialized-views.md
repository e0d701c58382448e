# Materialized views are runs of groups on two keepers

One account's net position took 3 s on 10 million amended rows, and the cache kept nothing above 6 MB. The aim was 5,000 look-ups a second
in 2 million groups beside feeds, exact at each reader's watermark, for 1.3 times the CPU of ingest. [The manual](../docs/internals/projections.md#how-it-works) has the design.

## Where the states lie

Only the last option was built. The others were ruled out on paper.

| Option | For | Against |
|---|---|---|
| States for each segment, on its holders | Expiry drops them with their segment. No traffic. | A million rows hardly shrink among 2 million groups. Each look-up asks every holder, and each amendment changes an old segment's states. |
| States updated as rows are judged | Reads never wait. | A slow view holds the watermark back, and a failing expression stops feeds. |
| Ranges of groups on many nodes | No limit of one disk. | Each step is a shuffle, or each keeper scans the same new rows. |
| **The whole view on each of two nodes, fed by ordinary queries** | No new state in the ledger, and no repair: what is missing is computed. | The view must fit one disk. Expiry has it made anew. |

The two keepers do not talk to each other. That scans new rows twice, and spares a protocol for copying runs.

## How a reader gets its own watermark

A scan of the newest rows for each look-up would cost every holder 5,000 requests a second. So readers share a step. But a step then often ends
after a reader's watermark, and a run cannot be cut. Keeping `_seq` in recent runs would allow that, at a stored row for each new row.
Instead the reader takes the keeper's later watermark, as a query that has waited for its turn already did. Only a reader at a fixed watermark pays for its own scan.

## Smaller choices

| Choice | Why |
|---|---|
| A view is expanded like any other, and its aggregate is recognised in the plan | Rights, names of the past and every fallback are those of ordinary views. The cache's large results take the same way. |
| That happens before constants are folded | Folding turns `time::date = x` into a range of `time`, which is no longer a condition on the key. |
| Groups are ordered by a hash of the first key, and then of all keys | A hash of the first key alone would make `GROUP BY day, account` a few pages of any size. A word also sorts faster than text. |
| Over `latest`, the argument of `min` or `max` is a further key | The other way computes a group again when its extreme is amended. At 3% amendments nearly every account would have such a group. |
| Over `latest`, what tells equal keys apart is a further key | A count per group cannot say which of `1.0` and `1.00` is left. The view went on showing the amended row's, and `WHERE key::text = '1.00'` missed the group. |
| The ledger notes an outvoted key shard, and all that is kept of `latest` is named by that entry | A message to each node did not reach a keeper that was down, which then recovered its files. It could also reach a keeper before a holder, whose doubted sets then went into the new groups. |

## Figures

`winnow bench positions`: 5 nodes of 2 GB, 3% amended, 3,000 readers, 1.9 million groups in about 80 MB, phases of 12 s. Each column is one run on a busy
machine, and the JVMs were still compiling. Every group was checked against the generator's.

| | First version: 8 cores, 300,000 rows/s | Now: 11 cores, 400,000 rows/s |
|---|---|---|
| CPU-s per million rows, without and with the view | 8.4; 10.9 (another run: 8.3; 13.2) | 7.9; 8.5 |
| Making the view beside the feeds | 6.3 s for 17 million rows | 4.9 s for 20 million |
| The whole view at the median, kept and computed | 345 ms; 1,432 ms at 26 million rows | 268 ms; 918 ms at 32 million |
| Look-ups a second | 4,947 | 4,998 |
| Their p50 and p99 | 185 ms; 641 ms | 8.9 ms; 267 ms |

The second keeper steps every 20 s, so a phase may miss its share of the CPU. Three changes lie between the columns, besides the cores, and none was timed alone:

- Short steps have high priority, and merges low. They had shared a core equally, though all readers wait for the step.
- A step over 4 million rows or more is an ordinary, shuffled query. The second keeper had spent half of its step sorting and spilling the holders' partial groups.
- Rows that are already in order are not copied again, and narrow rows are not measured one by one.

A table without versions took 7.1 CPU-s per million rows, so versions and a view together cost about 1.2 times as much. But that table then took 6.2 with a view: the noise is
as large as the effect. Its look-ups had a p50 of 33 ms and a p99 of 534 ms.

Look-ups by key in a table without views ran at 43,500, 41,100 and 31,100 a second. In turn with those, a build without the views' hooks ran at 31,500, 29,900 and 33,300.

**Two targets are missed.** The p99 is five to ten times the 50 ms that was aimed for. The whole view takes 0.29 of the time to compute it, and not a tenth.
Its time follows the groups and the rows since the last step, so the ratio should fall as the table grows. It was not measured at 100 million rows.

The tail is the wait for a step: a reader whose watermark is past the keeper's waits for one, and often for the rest of the one before.
These times in ms were logged on the keepers, in one run each, with 3 nodes on 3 cores of a busy machine.

| p50; p99 | 80,000 rows and 1,000 look-ups a second | 200,000 and 2,500, which overloads the cores |
|---|---|---|
| A look-up, at the client | 2; 36 | 375; 859 |
| Its wait for steps | 0; 25 | 0; 329 |
| Reading its groups | 0; 1 | 0; 60 |
| A step's time and rows, p50 only | 10 for 5,000 | 175 for 60,000 |
| The second keeper's one step | 1,075 | 7,417 |

A step that is held up leaves more rows for the next. Nothing was tried against that.

## Checks

| `winnow promises --views --amendments` | Faults | Result |
|---|---|---|
| 5 nodes on 3 cores, 14 million rows | The first 19, and then `rolling_restart` | Every answer was right, and keepers gave 92% of those sampled. `THE_CLUSTER_RECOVERS` failed in the last fault: the cluster was not settled within two minutes. A key shard's rebuild ended a second later. |
| 5 nodes at a quarter of that rate, seed 223922015 | The other 14, from `rolling_restart` on | Passed. Keepers gave 95%. |
| 40 nodes of 256 MB, seed 231467349 | `delete_files`, `full_election`, `voter_change`, `split`, `kill_all` | Passed. Keepers gave 89%. |

[Later runs](amendments.md#under-faults) cover the other faults on 40 nodes.

For some minutes the main branch had wrong views of `latest`. The check of a view's shape listed the modes that it refused, so the new mode
passed before steps could subtract. It now lists those that it takes.
