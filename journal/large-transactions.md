# A large transaction is committed by one entry, and numbered by many

Up to 0.5.0 a transaction of over 16 MiB was numbered piece by piece as its writer sent it. A killed writer left 132,690 rows of 6 million.
[The manual](../docs/guide/large-transactions.md) has what is built now.

## The options

| Way | Result |
|---|---|
| [One entry numbers all of it](bugs/large-transaction-leaves-a-part.md) | Other feeds waited 0.5 s behind 1 million rows and 5.2 s behind 5 million, and failed behind 20 million. |
| [The same up to 256 MiB, read from the spool into the shared extents](bugs/large-block-leaves-a-part.md) | Other writes waited behind it, 1,000 tables took over 120 s, and a node of `256m` ended with a full heap. |
| Refuse it | `\copy` of a large file is the commonest way in. |
| **Extents of its own, one entry that commits them, and numbering by the leader** | Below. It costs a segment for each table, and judging no longer overlaps appending. |

The first two treated storing whole and showing at once as one problem. Only the second is limited by judging.

## Choices within it

| Problem | Choice | Rejected |
|---|---|---|
| The entry that commits | The joint of [small transactions](whole-transactions.md), with a remainder. Fences, flow control and changes to the catalog then work as they did. | A command of its own, which would pass flow control by, and need a marker row for its changes. |
| The abort | Closing one extent, which voids the joint. A dead writer's extents are closed anyway. | A record of open transactions in the ledger, with a timeout. |
| Repair and freezing take an extent's numbered length as its length | An extent has a committed length too. Only what holders must have, and whether it is covered, look at it. | |
| A holder lags | The durable rows stay, and the rest go to a new extent. | Beginning the extent again, by which slowness makes more work. |
| Old keys in the remainder | The leader keeps the feed's credit, with the writer's own code. | Pacing by the writer, which may be dead. |
| Memory | Large writes share half of the writer's window, and take turns by portions of 512 KiB. | A claim for the whole commit, which starved others in the second attempt. |
| Tables that the transaction makes | They are filled first in the same way, out of sight. So the old path of dependent pieces is deleted. | Counting their rows toward the limit. |

## How many keys show at once

One statement may show in parts, so its limit is what is safe with a cold index: 400,000 cold keys held other feeds for 9.2 s in the second attempt, which gives 200,000 for 5 s.
A block would be refused, so its limit is 1 million, which a transaction of 16 MiB could always have. **With a cold index such a block can still keep others' acknowledgements waiting for longer than 5 s.**

A wrong guess: keys were first limited to 64 MiB on any node. Twelve blocks with 62 MiB of keys ended all three nodes of `256m` with a full heap. A round's keys are in the heap all together, at
the holder that sends them and in the shards, which is likely what ended the second attempt too. The limit is now the heap's share for waiting keys, and at most half of a link's queue.

The same mistake was made twice: the leader's steps first counted only rows, and one statement with 300 MB of keys ended a node of `256m` (`LargeKeysTest`).
The speed of appending used to bound a round's bytes. Now each piece says how long its keys are, and the leader counts the bytes that await verdicts.

Blocks at the limit, all sent at once through one of three nodes that shared three cores. Another connection wrote a row and read it, over and over. Each ran once, and all committed.

| Node | Blocks | The other's slowest write and read |
|---|---|---|
| `256m` | 16 of 393,000 narrow keys | 0.9 s |
| `256m` | 16 of 46,000 keys of 64 bytes | 0.2 s |
| `256m` | One of 21 MB for 1,000 tables. Its COMMIT took 2.7 s, and 2.1 s in 0.5.0. | 0.4 s |
| `512m` | 16 of 1 million narrow keys | 3.1 s |
| `2g` | 4 of 1 million narrow keys | 2.9 s |
| `2g` | 4 of 740,000 keys of 64 bytes | 1.6 s |

## A rename that is overtaken

A small write was checked again only when the catalog changed, and a large commit bars renames without changing it. So a transaction with a rename and rows could pass its
check, and then be rejected by every entry until the last piece had its number. Its rows lay in a shared extent, and its node's other feeds of that table waited behind them.
Now a write with changes is checked at each entry while there is a backlog. It leaves the extent, and its session waits alone.

## What it costs

Two clusters of three `2g` nodes took turns on three cores of a busy machine. One connection sent rows of about 90 bytes with random keys of 32 characters. Each cell has four runs.

| | 0.5.0 | Now |
|---|---|---|
| One COPY of 5 million rows, s | 4.2, 3.2, 3.0, 2.9 | 3.6, 3.3, 2.8, 2.9 |
| Eight of 400,000, s | 2.8, 1.9, 2.0, 2.0 | 2.7, 2.3, 2.0, 2.2 |
| Eight of 190,000, which show at once, s | 1.4, 1.1, 1.0, 1.0 | 1.3, 1.1, 1.0, 1.0 |
| A block of 1 million, s | 0.8, 0.8, 0.8, 0.8 | 0.8, 0.6, 0.8, 0.5 |
| Single rows a second, one connection | 109, 154, 163, 117 | 168, 155, 192, 114 |
| The same, eight connections | 814, 1,004, 981, 1,266 | 825, 1,041, 1,110, 1,076 |

Statements of 400,000 rows take 8% longer, and took 22% in an earlier set of four runs. The likely cause is the 70 ms of appending, during which their keys used to be judged. Extents of its own would let
a statement be appended while it still arrives, which [the shared ones did not](large-statements.md). That was not built.

## How it is checked

`LargeWritesTest` runs in the simulator. After every entry, the committed rows must be whole transactions, and all of them numbered or owed. At the end each row is compared with
its write's answer, its order and its verdict. It has 16 seeds of faults, and ran once with 300 more. Its scripted cases cover an abort at each millisecond, a lost writer and leader,
repair of rows without numbers, rights, renames and locks. `ReplaysTest` has the old keys. `LargeCommitTest` kills the writer, a holder or the leader of real nodes before and after the commit,
and `LargeBlocksTest` has the limits.
