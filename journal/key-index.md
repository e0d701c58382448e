# The key index

Figures are from `winnow bench index` on the shared 32-core development machine, one run each, with
other work on the same cores' caches. Repeats of one command differed by up to 30%. "Keys per CPU-second"
is the whole process, merges, compiler and collector included, less the making of keys.

## The problem

400 million rows in three copies had to fit a 70 GB disk beside segments of about 22 bytes a row, with
under a byte of heap for each key that a node holds. A plain design (24 key bytes, a 20-byte row id and
a 16-byte entry) needs 60 bytes a key and does not fit.

## What was chosen, and why

- **An entry is one long:** 36 bits of fingerprint and a 1 KiB block of the key log. Naming a block and
  not a record lets the log be front-coded, and one long makes sorting and merging branch-free.
- **The log is in sequence order,** so it is also what a sibling catches up from. One mechanism serves
  restart, move, split and the shedding of dropped tables, and no index file is ever copied.
- **A run is an ordered hash table** at 90% load. That costs 0.9 bytes a key, and in return a search is one
  read and needs no fence pointers in memory.
- **One filter a shard, never stored.** A filter for each run costs a cache miss for each run. The single
  filter cannot be merged, but it is built by a sequential pass over the runs, so it can take any size, and
  no filter file can be damaged.

Disk, in bytes a key: 13.8 for `venue` keys, 28.8 for `random`, 38.9 for `long`. `random` took 45.7 until
hexadecimal ends were packed at the sender. On a 5-node cluster with 30 M `venue` rows, a node had 241 MB
of index and 378 MB of segments for its 18 M rows.

## Beside RocksDB

16 M rows and 32 MB each, at commit 3a61e1f. RocksDB had batched reads and writes, no write-ahead log,
partitioned 10-bit filters and LZ4. So short a run charges Winnow heavily for compiling; at
80 M rows it reached 2.74 M (`venue`) and 2.34 M (`random`).

| Keys per CPU-second | Winnow | RocksDB | Ratio |
|---|---|---|---|
| `venue` | 1,921,885 | 92,535 | 21 |
| `random` | 1,742,545 | 54,079 | 32 |
| `long` | 1,625,215 | 77,124 | 21 |
| `venue`, a replay in order | 2,966,575 | 286,448 | 10 |
| `venue`, old keys in no order | 258,285 | 49,917 | 5 |
| `venue`, one hot key | 13,057,744 | 405,457 | 32 |

Old keys in no order miss the 10x: each costs a search of the runs, a read call and a scan of up to 200 records.

## Wrong guesses

- I expected 80 ns a key and got about 350. `perf` shows a flat profile led by the two cache misses, in the
  filter and the memtable (55 ns), then merging (70 ns over 4 to 5 passes).
- The filter's probe count was fixed when it was built, which was early, for few keys. At 0.8 bytes a key
  the last tenth ran at 0.67 M keys per CPU-second (`random`). Tuning it again as it fills, with 128-byte
  blocks in place of 256 and the runs' cache misses overlapped, gave 1.0 and 1.8 M in two runs (`venue`).
- Transparent huge pages changed nothing that could be told from noise: 2.05 against 2.12 M, side by side.
- A new filter was first built beside the old. A node's shards fill at the same rate, so all would have
  doubled their memory at once. It is now built in 16 parts.

## When the filter no longer fits

80 M `venue` keys, side by side, at commit 203672a. "Cold" is after the files were dropped from the page cache.

| Bytes of memory a key | 2 | 0.8 | 0.2 |
|---|---|---|---|
| Keys per CPU-second, whole run | 2,283,552 | 2,018,374 | 1,213,629 |
| Keys a second, second tenth | 5,116,571 | 3,340,563 | 3,198,914 |
| Keys a second, ninth tenth | 2,972,160 | 2,752,045 | 1,367,715 |
| New keys a second, cold | 475,054 | 302,149 | 114,335 |

Ten times the keys for each byte cost 1.9 times the CPU while the runs are cached. One shard alone does slow down
as it grows: at 2 bytes a key the ninth tenth ran at 58% of the second, and at 85% in a run beside it.
Merges get deeper, and the filter leaves the processor's cache. A shard of the 5-node cluster needs 300,000 keys
a second at the target rate.

## Cold reads

[Searching in batches](batched-search.md) has since replaced this.

A search faults in a page of each run, one after another, so one thread kept the disk at a queue depth of one.
The index now samples whether its files are cached (`mincore`), and if not asks for the pages of 512 keys at once
(`MADV_WILLNEED`). Keys that look like duplicates go to one run at a time, largest first, which saves most reads.
Helper threads would have done the same, but cost CPU when the files are cached, and need the lock.

| Keys a second, cold, 2 bytes a key | Without | With |
|---|---|---|
| old keys in no order | 1,731 | 16,670 |
| a replay in order | 748,844 | 1,287,337 |
| new keys | 281,200 | 475,054 |

The first row is still the weak spot. The sequencer lets about 330,000 rows wait on 5 nodes, and at that rate five
ranges need 4 s for them, if the disk serves all copies that fast.

## The memtable

On a 5-node cluster at 1 M rows/s, judging was 5.1 of a node's CPU-seconds in 16 s, about 1.6 for each million rows
over the cluster, and the profile put 40% of the judging threads on the line that inserts a key. The memtable was then a
linear-probing table (commit 4e19495), so each insertion waited for a read from memory. It now appends to one of about
2,000 buckets, and the filter takes its bits from a table of patterns instead of a loop.

60 M `venue` keys, side by side, two runs each, in keys per CPU-second:

| Bytes of memory a key | Probing table | The same, with patterns | Buckets, with patterns |
|---|---|---|---|
| 2 | 3.37 M, 3.72 M | 3.44 M, 3.75 M | 3.40 M, 4.04 M |
| 0.8 | 2.94 M, 3.08 M | 2.98 M, 3.26 M | 3.25 M, 3.52 M |

That is 5 to 12%, less than the profile promised, and old keys in no order got slower: 160,000 to 289,000 a second
against 267,000 to 297,000. Until the buckets of keys that pass the filter were read ahead, it lost 5% at 0.8 bytes.
