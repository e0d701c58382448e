# The key index when memory is short

## What is read

In 12 GB the rate had fallen by two thirds while the disk read 0.7 to 1.2 GB/s, and nobody knew of what. This is that
run scaled down, with the nodes and the load in one memory cgroup on 8 cores of a shared machine:

```sh
winnow bench --rate 600k --keys venue --rows 45M --feeds 50 --memory 512m --readers 300 --active 75 \
  --set index.memoryBytes=50000000 --set extent.rows=262144
```

Reads were attributed by each thread's `read_bytes` in `/proc`. These are MB/s in the 10 s before the last, in single
runs. The table then takes 5 GB on disk.

| Commit | Cgroup, page cache | Readers | Judging | Scans | Scrubber | Freezing | Merges |
|---|---|---|---|---|---|---|---|
| a2dfee5 | 4,200 MB, 2,268 | none | 52 | 0 | 46 | 6 | 3 |
| a2dfee5 | 4,200 MB, 1,350 | on | 179 | 86 | 80 | 18 | 7 |
| 4d4616a | 3,700 MB, 905 | on | 236 | 174 | 30 | 28 | 13 |
| 5254318 | 3,700 MB, 941 | on | 123 | 61 | 25 | 15 | 16 |

In the last two, due to acknowledged had a p99 of 3,093 and 508 ms. The first fell to 487,000 rows/s in its last tenth,
and the second held the rate. Its smaller scans come from other changes, to segments. Readers also cost 0.9 GB of page cache,
through the heaps that they fill.

I had suspected read-around and merges. But judging's reads fit single pages: a new key that passes the filter reads one
in each of about four uncached runs, and an old duplicate reads two or three. So the filter's false positives were most of it.

## Options

| Option | Verdict |
|---|---|
| A filter block of four words, not one, and 16/17 of the budget, not 7/8 | Chosen. 0.17% pass at 15 bits a key, and 2.6% at 8. The one-word filter's rate was not measured; its formula gives about 0.6% at 14. |
| Fewer runs, by merging more eagerly when they are cold | Not built. By estimate it saves 33 bytes of random reads a key, and costs 57 read and 57 written. |
| A filter for each run | Not built. With the same bits it causes as many reads, and costs a cache miss for each run. |
| One copy searches, and the others take its verdicts | Not built. It would divide the reads by three, but gives up the cross-check: see [the trade-offs](shard-trade-offs.md). |

## Keeping a slow disk from the ledger

A thread that waits for a mapped page is not at a safepoint. So the next collection stops every other thread of the
node, Raft's too, until the disk answers. That follows from how the JVM works; no stall was caught in the act. A run
that `mincore` finds cold is now read with `pread`, after its pages were asked for together.

## Bytes written

A run made from the memtable lives a few seconds. Checkpoints now leave out up to four, and they are not written behind,
so they need never reach the disk. A restart makes them again from the key log. That is 9.5 bytes for each key and copy.

The key log and the shuffle were left as they are. Hexadecimal ends are packed already, and what remains of a `long` key
is random. Front-coding the shuffle would save about 27 bytes a `venue` key and copy, but by estimate costs as much CPU as
it saves. Packing more, such as UUIDs with dashes, would change every key's hash, and so need all shards rebuilt at once.

With `long` keys, 28 M rows unpaced on 8 cores ran at 1.87 M rows/s before these changes and 1.86 M after. So short a run
is bound by the cores and not the disk, and shows nothing about the full-size miss. The bytes that reach the disk were not
measured: a thread's `write_bytes` counts pages when they are dirtied, written or not.

Reading each memtable bucket's end ahead of the stores gained nothing: 4.21 M keys per CPU-second with it, 4.34 M without.
