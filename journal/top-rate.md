# The top rate

## The problem

Five nodes on 32 cores took about 3 million `random` rows a second for three releases, and wrote 280 bytes a row to disk. The aim was 5 million for
200 million rows, at 220 bytes. **Both are missed.** This entry has the three ceilings, what was changed, and why the larger designs were not built.

## Three ceilings

All on an idle 32-core virtual machine, with five nodes, the usual feeds and the readers. Single runs.

**The disk takes few new blocks.** Five writers, each syncing every 2 MB, in MB/s for each 3 s:

| | |
|---|---|
| New blocks | 1,288, 1,040, 276, 252, 277 |
| New blocks with `O_DIRECT`, right after | 871, 324, 394, 438, 346 |
| Overwriting 640 MB again and again | 1,225, 2,453, 2,922 |
| New blocks, after 18 s of overwriting | 2,300, 717, 290, 187 |

So a [slow spell](slow-spells.md) is the disk's real rate, after a burst of about 8 GB. It looks like a host's cache that fills. Logs overwrite older logs, but
about 182 bytes of a row are new blocks: 98 of segments, 58 of key logs, and the runs. That predicts 8 GB + 0.28 GB/s for 69 s, or 150 million rows, where 0.7.0 took 140 million.
For 200 million rows it gives 2 million a second. At 5 million, a row could have 96 bytes of new blocks, and three packed copies with no index have 93.

**The heaviest feed** has 17% of the rows, so at 5 million it must make, send and have acknowledged 50,000 in 59 ms. A temporary patch traced it, in mean ms,
at the end of runs, when the other feeds had finished:

| | The client makes it | Read and parsed | Admitted and placed | Durable | Numbered and judged |
|---|---|---|---|---|---|
| On tmpfs | about 17 | 14 to 16 | 1 | 7 to 10 | 9 to 16 |
| On the disk, in a spell | about 17 | 12 to 13 | 1 | 18 to 34 | 14 to 27 |

That is 48 to 60 ms with the cores mostly idle, and leaves nothing for catching up after a cold start, whose first 10 s reach 2.1 and 3.3 million.

**The cores.** On tmpfs with `--pipeline 3`, the rate levelled off at 4.3 to 5.0 million, with 27 cores busy. Judging had 20% of them, and merges 9%,
freezing 13%, reports 11%, parsing 11%, links 7%, the compilers 7% and reading keys 5%.

## What was changed

**A checkpoint no longer stops the upkeep.** One thread made a shard's checkpoints, grew its filter and merged its runs, and a checkpoint may wait 20 s for the disk.
Checkpoints now have their own thread. A merged run that a checkpoint has named stays on disk until a later one is durable, and any other goes at once.
One node on 4 busy cores took 30 million rows, with a sleep of 15 s put into each checkpoint. In turn:

| | Judging, ns a key | Of that, searching | Merges and filter | M rows/s |
|---|---|---|---|---|
| One thread | 909, 955 | 531, 600 | 69, 73 | 1.15, 1.13 |
| Two | 341, 328 | 37, 33 | 99, 100 | 1.46, 1.50 |

It gains nothing while the disk keeps up. In a spell merges now go on writing, which slow-spells.md had counted as a lucky saving.
A merge also reads its run back in steps, at four times its pace, where it did so in one go.

**Less work for each row.** Each was seen in one profile before and one after, on a busy machine, so each figure is relative to the cost of converting CSV, which did not change.

| Change | By itself |
|---|---|
| A holder compares the bytes of its [two readings](key-sums.md), where it hashed both. A key's digits are packed and tested in one pass. | Reading keys fell from 0.93 to 0.81 |
| A new segment's times skip its losers in order, where each row was sought among them. Its check reads a key's marks for NULLs without decoding the keys again. | The check fell from 0.92 to 0.60. Building did not show its gain. |
| Both cache lines of a filter's block are fetched ahead. Arrays are aligned to 8 bytes only, so three blocks in eight lie in two. | The filter fell from 0.98 to 0.72, on three nodes |
| A large slice's keys are read in parts of 8,192 rows, not 16,384 | Not timed apart. Reading 50,000 keys took 11 ms of CPU, for which their round waits. |

Together they about pay for the keys' sums, and no more. A cold lone node on 4 busy cores took 30 million rows for 2.22 and 2.42 CPU-s a million, in turn with 2.24 and 2.10 for 0.7.0.

On the idle machine's disk, with only the checkpoints and the filter changed, 4 million a second for 140 million rows was not held. It averaged 1.77 million, under a profiler and right after
the disk's trial, and 0.7.0 averaged 2.04. The highest rate that is held was not measured again.

## What was not built

**Parsing on more cores.** A wrong guess: it is there already. Of a statement's 50,000 rows, the connection's thread spends 3.7 ms on splitting and 2.5 on
the rest, the socket's thread 2.1, and other threads 12 on converting. Appending while parsing would save 7 ms at most of about 50. But a statement that
has begun in a shared log holds up all behind it if its client stops, so it would need an extent of its own.

**Direct writes.** They took 320 to 440 MB/s in a spell, against 190 to 290, in one trial.
But a copied segment is read back at once to be checked, and then by reports, and a key log's new blocks are read back before each verdict. Written directly, those reads would go to the disk.

**Fewer judges.** A copy that stands ready still unpacks, hashes, filters, logs, reads back and merges each key. It spares only the search, which with three
nodes and a warm index was 1.9% of all CPU for three copies, so 0.6% for one. An earlier trial gained a quarter because its third copy kept no index at all. The idea is worth
building where searches read the disk: with an index far larger than memory, or many resends.

**A row written fewer times.** Estimates from the sizes of today's parts, in bytes a row for three copies:

| | Written | New blocks | Kept for good, without the index | Also |
|---|---|---|---|---|
| Today (measured) | 277 | 182 | 98 | |
| A log of large blocks is sealed in place, with dictionaries and totals appended | 198 | 196 | 112 | Scans read interleaved columns |
| Only the keys stay in the log | 227 | 225 | 141 | |
| The key log has row ids, and keys are compared with the raw rows | 227 | 132 | 98 | Each resend waits for a holder. Expired rows' stubs become part of the index. |

Only sealing meets 220 bytes, but a sealed log cannot be overwritten, so on this disk it would lower the rate. It would pay on a disk that caps all bytes alike.
The form to try is one file, the log with a footer appended, so that repair, backups and stubs still move one file with one checksum. That needs logs that are byte-equal on all holders.
Only the last line would raise the rate here, by up to 38%.

**Freezing at the lowest priority** let a lone node on 4 busy cores load 1.71 and 1.58 M rows/s, in turn with 1.46 and 1.39. But that only puts the work off until after the load, while
scans read logs. And every collection would wait for a thread that the scheduler has just passed over.

**No traps in compiled code** (`PerMethodTrapLimit=0`). A lone node's first 15 million rows cost 2.7 CPU-s a million, and warm ones 1.5, so less recompiling was worth a run. It cost 3.2.

## With other features

No format, message or answer changed, so amendments, expiry, closing, swaps, backups and a half upgraded cluster see nothing of this. On a nearly full disk,
a merge's inputs now stay until the next checkpoint, which begins at once. After a crash the index deletes the runs that its checkpoint does not name.
