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
