# Making log blocks early, and packing them

## The problem

A profile of one node loading 100,000-row CSV statements showed each row being handled four times between parser and log.
Sixteen statements of 9 MB overflowed the memory for waiting rows, so most were encoded for the spool (11% of the node's
CPU), decoded again (3%), joined into one batch (2%) and encoded as blocks (3%). All but the first step came after the
client's last byte, and so before its acknowledgement. Meanwhile the disk limited long keys and wide rows, and a log stored
text as it came.

## Blocks as rows arrive

A long statement's batches now become log blocks at once. They wait in that form, in memory or in the spool, and the commit
only hands them over. Small statements stay batches, since they share blocks with other feeds. A block is decoded again only
if it is tiny, or a column was added before the commit.

## Packing text

| Option | Verdict |
|---|---|
| Sharing each value's prefix with the last | A row can be read only after all before it, and random digits gain nothing. Not built. |
| A dictionary for each block | Costs a hash and a probe a value, and does nothing for keys. Not built. |
| Keeping just the bits that vary, with `Long.compress` | Tightest, but a loop in the interpreter, in C1 (which small nodes stay in) and on processors without the instruction. Not built. |
| **Planes of 8 bytes: drop what is constant, halve digits** | Chosen for identifiers. No branch depends on a value, and any row reads alone. |
| **LZ4** | Chosen for long values that planes do not shrink, if a sample of 8 kB loses a third. |

A packing is used only if it saves a quarter. `ValuePackingTest` holds these sizes, in bytes a value:

| Values | As text | Packed, at most |
|---|---|---|
| Venue, date and a counter | 24 | 2.2 |
| Random hex digits | 16 | 8.1 |
| A UUID as text | 36 | 18.2 |
| Short JSON | about 42 | 16 |
| Random bytes | 40 | 40.1 |

A block of constant values can now be a thousand times smaller than its rows, and the freezer sized its reads by a log's
bytes. So a header records the unpacked size, in two bytes that version 1 left zero, and reads and `extent.bytes` go by that.

Appends were up to 1 MB and a block, which is past what the network's allocator pools. With 1 kB rows, allocating and zeroing
those buffers took 2% of all CPU. They are now 256 kB and a block.

## What it bought

Five nodes on 12 shared cores, without readers, one short run each, with other changes of the same day in the build:

| Options | 0.1.0, on 32 cores | Now |
|---|---|---|
| `--rate 1.5M --keys long` | 975,706 rows/s (250 M rows, with readers) | held, but only 33 M rows were run |
| `--rate 300k --pad 1000` | 48,536 rows/s, 127 CPU-s per M rows | not held: 149,382 and 118,086 in the last quarter, 30 and 34 CPU-s |

**Wide rows are still limited by the one disk.** The padding is random hex, which packs to half and no further. Three logs of
540 bytes and three segments of 1,040 (see below) at 300,000 rows a second are about 1.4 GB/s. Sampled every 2 s, the disk wrote 1.1 to 1.7 GB/s for
six seconds, and then 540 to 660 MB/s while 100% busy. The rate was held until then. An offer of 150,000 a second was held on
8 cores. Putting off freezing would halve the writes for a while, and only hide the limit.

Logs were not taken out of the page cache. They are overwritten in place, every one is read again within seconds, and packing
halved them. While freezing lagged in the wide run they still grew to 6.8 GB over the five nodes.

## Long values in segments

We had assumed that segments packed the padding as logs do. They did not: a value of over 256 bytes was stored as it came.

| Option | Verdict |
|---|---|
| More words in a segment's own packing | Does nothing for JSON or prose, which most long values are. Not built. |
| **The log's planes or LZ4, inside the segment's block** | Chosen, as version 3 of segments. The code exists, and covers both. |

One node, 600,000 frozen values of 1 kB, one run each, with the median of 15 queries:

| Before, after | Random hex | JSON-like text |
|---|---|---|
| Bytes a row | 1,003, **507** | 988, **219** |
| `LIKE '%...%'` over all rows, ms | 138, **273** | 142, 167 |
| One row by key, ms | 3.1, 3.8 | 3.1, 4.6 |

So cached scans pay for it. It was kept because wide tables outgrow the page cache first, and segments are kept for good.

`winnow bench --rate 300k --pad 1000 --keys venue --readers 0`, with 3.3 to 3.5 million rows, five nodes on 8 shared cores, in turn:

| Whole run | Thousand rows/s, before | After | CPU-s per M rows, before | After | Disk, bytes per row and copy, before | After |
|---|---|---|---|---|---|---|
| tmpfs | 200 | 233 | 38.0 | 32.2 | 1,354 | 1,022 |
| Disk | 183, 196 | 186, 191 | 41.0, 38.1 | 40.4, 39.1 | 1,383, 1,380 | 960, 963 |
| Disk, `--batch 2000` | 157 | 170 | 45.2 | 41.8 | 1,335 | 922 |

**The rate was not held, and did not clearly rise.** These runs were bound by their 8 cores, on tmpfs too. In a profile the compiler
took between a fifth and a third of the CPU, packing about 8%, and no other method over 3%. The largest feed falls behind first, and
finishes alone, so the last quarter shows only 96,000 to 154,000 rows a second. With no other feed, one reached 250,000. On 16
shared cores, one run of 9 million rows at 6e472f4 held the rate. The code before this change was not run there.
