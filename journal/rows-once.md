# A row's way from its append to its segment

## The problem

In 0.3.0 a `venue` row took 32 bytes in each log and 21 in each segment, and freezing was a fifth of a node's CPU in a profile of
unpaced `random` keys. On 100 one-core machines freezing took 13%, logs 11% and copying segments 5%, and appends and segments were 55%
of the bytes sent. On one machine the disk sustains about 0.9 GB/s, which `random` keys fill at 3 million rows a second.

## The roofline

| For each row | `venue` | `random` | From |
|---|---|---|---|
| One packed copy, bytes | 17 | 31 | The bits that vary in each column |
| To disk with 3 copies, written once; as log and segment | 51; 115 | 93; 194 | The index comes on top |
| Over links with 5 copies, sent once; as log and segment | 68; 154 | 124; 258 | Keys come on top |
| CPU to encode, write and sync logs; to build, check and copy a segment | 55; 185 ns | | Estimates from small kernels |
| One small append at a holder | 0.35 to 0.4 ms | | `pwrite` and `fdatasync` over existing blocks |

## Logs in the segment's packing

The log stored whole bytes above a block's least value, so one stray time made every time six bytes, and a side took 4.5. Its columns now use
the segment's own blocks and encoders, so the same few loops serve the writer, the key reader, the freezer and queries.

| Step | Column | Bytes before | After |
|---|---|---|---|
| Bits, a common step and outliers | time; three numbers | 6.06; 9.03 | 2.44; 8.53 |
| Distances from a straight line | time | 2.44 | 1.22 |
| Only the bits that vary in each 8 bytes, first byte highest, with outliers | `venue` key; account and symbol | 4.99; 7.04 | 2.11; 4.84 |
| A dictionary for up to 256 values | side | 4.51 | 0.15 |

The benchmark's times are straighter than a real feed's, which will gain less from the line. Blocks of under 48 rows keep the old form, whose
headers are smaller.

## What it costs now

One thread took a million rows through each stage, in statements of 2,000, old and new code side by side on a busy machine. Figures are
nanoseconds of CPU a row, the best of 8 to 20 passes, and vary by a third between runs.

| Before, after | Log bytes | Encode | Read the key | Build | Check |
|---|---|---|---|---|---|
| `venue` | 31.7, **16.9** | 49, 46 | 13, 7 | 200, **111** | 120, **58** |
| `random` | 42.7, **30.9** | 81, 62 | 22, 12 | 292, **154** | 205, **97** |
| `long` | 56.7, **41.1** | 131, 83 | 45, 29 | 325, **196** | 263, **138** |
| `venue`, statements of 200 | 29.7, **18.7** | 82, 120 | 16, 11 | 315, 251 | 140, 100 |
| With 1 kB of hex digits | 539, 518 | 2,612, **577** | 21, 26 | 4,916, **1,464** | 3,047, **1,113** |
| With 1 kB of JSON | 303, 292 | 2,591, 3,170 | 29, 25 | 4,036, **1,924** | 1,577, 1,618 |

Small statements cost more to encode than before. In a cluster of three nodes, freezing fell from 20% of all samples to 11%.

| Change | By itself |
|---|---|
| Reused arrays | Building allocates 52 bytes a row, not 170, and checking 54, not 272 |
| The check compares coded values without a branch, in the same step as the reused arrays | 146 to 68 ns |
| Totals decode their measures once, and close integers need no hashing | Not measured apart from the rest of the build |
| Trials of vector loops rest between turns | They were 3.6% of a cold cluster's CPU. A process's first segment takes 0.6 s to build, not 1.8, with the other changes. |
| Long hex values in one pass, not a pass for each 8 bytes of width | Encode 1,867 to 542, build 2,622 to 1,442 |
| A log's block of long values goes into the segment as it is | Build with JSON about halved |

Two guesses were wrong. A running minimum over longs was expected to become vector code, and took 2 ns a value, an eighth of everything. One comparison
against both bounds, which nearly always fails, replaced it. And looking up a window's values in the dictionary without branches was expected to
hide the cache misses, but with the check's look-ups it is still the largest cost.

## Syncs

Each way in turn, 200 to 400 times, on ext4 and a busy machine. The median in µs, then the CPU:

| Bytes a sync | Appending | Overwriting | Overwriting, `O_DSYNC` | `O_DIRECT` |
|---|---|---|---|---|
| 300 | 394, 145 | 348, 122 | 338, 117 | 323, 109 |
| 4,096 | 710, 259 | 403, 149 | 390, 144 | 374, 134 |
| 32,768 | 568, 209 | 346, 131 | 340, 129 | 334, 123 |
| 262,144 | 813, 302 | 501, 194 | 496, 181 | 560, 201 |

`O_DIRECT` gains a tenth at most, and would send the key reader and the freezer to the disk. It was not built. Overwriting is the gain, but a
finished log was deleted after 10 s, sooner than a feed of under 100,000 rows a second needs another. It now waits as long as it lived.

Logs were tied to threads by their ids, so on one core, with four threads for five logs, most took turns at their fsyncs. A log now takes an idle
thread. Neither change was timed by itself.

## Who makes the segment

| Option | Segment bytes on links, 5 copies | To disk, each copy | CPU, warm |
|---|---|---|---|
| One holder builds, and the others pull | 86 | 38 | A build, a check and four pulls |
| Each builds its own, and only the writer pulls (`freeze.ownBuilds`) | 21 | 38 | Four builds, a check and a pull |
| The log is kept as the segment, with codes, totals and a footer added | About 22 if those are sent, or none | About 22 | The dictionaries and totals, and a check |

On loopback a pull costs 40% of a build. On 60 two-core machines, pulling, a `venue` row put 94 bytes of appends on the links (131 in 0.3.0), 92 of segments and
27 of keys; the four pulls took 11% of the nodes' CPU, and the one build and check 12%. So three more builds should cost more than the three pulls that they
save, and pulling is the default. On [separate machines](sixty-machines.md#two-trade-offs-on-separate-machines), own builds saved a quarter of the bytes and gained no rate.

In both, the writer neither builds nor checks, and a second holder compares every
value and total: equal checksums from two builds would only repeat an encoder's mistake.

**The third was not built, and its figures are estimates.** It alone would halve the bytes to disk. But a log's blocks end where statements did, and its columns
alternate every few kilobytes. Three cached columns take 7 ns a row to read from a log and 2 from a segment, for good, and an uncached scan would make a
read for each block and column. The filters and summaries of a scan also rest on windows of 4,096 rows. Half of building is dictionaries and totals, which it
would still need.

## Not timed

Commit 6afafe06 lets freezing wait up to 20 s while appends are slow. It may help where the disk is the limit, as it is for `random` keys
near 3 M rows/s. It is in the history, but not in the code.
