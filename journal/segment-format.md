# The segment format

## The problem

A segment is built once on every holder, on the ingest path, and then scanned for ever. It has to be cheap to
build, small, fast to scan, cheap for one row, and unable to hand out a damaged byte.

## Decisions

**Check on every read.** The usual choice is to check a block the first time it is touched. A mapped page that
goes bad after that would reach an answer, so each block is copied to a per-thread buffer and its CRC32C is
checked there, every time. Blocks of 4,096 rows keep that cheap for one row: fetching all nine Larchmere columns
of a row takes 13 to 16 µs with `venue` keys.

**Outliers apart.** With 0.1% of times years old, and resends from all of history, nearly every block has a few
stray times. Plain min/max then prunes nothing, and the packing needs about 20 more bits a row. A block's range
is fenced from a sample of 32 values, and what lies outside is listed both in the block and in one list for the
column. A condition reads that list once for the segment, and touches only blocks whose range or outliers match.
Ruling out a million rows by time takes 0.04 to 0.2 ms.

**Dictionaries are not sorted, and not kept.** Sorting would cost a second pass at build time, to save a scan of
the entries that is small beside the scan of the codes. The accounts of one segment take about 700 KB decoded, so
those of a few hundred segments would take a large share of the heap. They are held weakly, and a few rows are
fetched from dictionary pages instead.

**Keys: two designs.** Both store only what varies at each position, at a fixed width, so one row can be read
alone. CPU milliseconds for 1,048,576 Larchmere rows on one thread, on a shared machine:

| Key column | Design | Bytes a row | Build | Decode | Find one value |
|---|---|---|---|---|---|
| venue | an alphabet for each byte position | 3.86 | 52 | 87 | 93 |
| venue | varying bits of each 8-byte word | 4.29 | 21 | 17 | 1.4 |
| random | alphabets | 16.15 | 109 | 118 | 126 |
| random | words | 16.04 | 35 | 24 | 2.6 |
| long | alphabets | 28.06 | 274 | 271 | 272 |
| long | words | 28.33 | 75 | 57 | 5.2 |

The first (commit 2f2b7ee) was guessed at 1 ns a byte and measured 3.6. The second moves eight bytes at a time
with `Long.compress` and `Long.expand`, after folding hex digits to numbers. The gain in finding a value comes from
comparing packed words, which was only built for the second.

## The whole row

| Keys | Bytes a row | Build, CPU-seconds per million rows |
|---|---|---|
| venue | 20.0 | 0.10 |
| random | 31.7 | 0.12 |
| long | 44.0 | 0.16 |

These leave out reading the log. Long text that does not repeat is stored as it is: no general compressor is used.
