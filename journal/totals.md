# Totals by value

## The problem

The workload's readers cost more CPU than its ingest, and more with every row: 13.7 CPU-seconds per million rows at
400 million, against about 7 without them. R5 asks for one account over all history, nine times a second. For each
segment it decoded a dictionary of about 45,000 accounts, tested a million codes, and for a busy account read every block of
two more columns. The coordinator's cache helps little, since the accounts differ. With 12 GB in all, those columns
did not fit the page cache.

## Options

- **Postings**, the rows or blocks of each value. Not built. They spare the codes, but the 350 busiest accounts have a
  row in nearly every block, and by the Zipf weights are 28% of the queries. Those would still read both summed columns whole.
- **Partial aggregates built lazily on the holder.** Not built. They would serve any aggregate, and old segments too. But
  they are a cache: the first run is slow, a restart loses them, and they compete for the heap.
- **Counts and sums for each value, stored in the segment.** Chosen.

A table of totals is made of ordinary columns, ordered by 12 bits of the value's hash, so block ranges find a value and
the codecs and checksums are those of the rows. Winners and losers have a table each. Nothing is subtracted or masked at
query time, and `raw.*` reads both. The totals become partial states for the executor's own merge, and keys and filters are
evaluated on the values by the executor, so no SQL rule is written twice.

The writer cannot know which columns will be asked for. It totals every repeating column until a budget is spent, which
for Larchmere includes `quantity`, to no purpose. A sum that could overflow a long is left out, and that segment is scanned.
The holder that checks a new segment adds up its rows again and compares every table's grand totals. That finds a wrong
number, but not a row credited to the wrong value.

## The cost

For 1,048,576 rows shaped like Larchmere's, on one thread of a shared machine: 1.48 MB of a 19.0 MB segment, 43 to 83 ms to
build and 5 to 10 ms to check. The first version added one column at a time, and was 7% of an unpaced node's CPU;
it now adds five at once. The same profile showed the Vector API running uncompiled for a node's first seconds, at 10%
of its CPU, which is why `WarmUp` exists.

## The tail

With history out of the way the unfrozen rows were the largest part: about 30% of the scan threads' samples even before.
Encoding the tail as small segments was not built, since at full rate a log lives a few seconds and encoding costs more
than the scans it would save. Each window gets a fenced range or a Bloom filter instead, from the first query that tests it.
A busy account, or today's report, still decodes the tail's plain text.

## Figures

Five nodes on 12 cores of a shared machine, 400,000 rows a second with the workload's readers, rows 36 to 48 million,
one run each:

| | Samples of scan threads | R2 p50 | R3 p50 | R5 p50, p99 ms |
|---|---|---|---|---|
| 0.1.0 | 1,919 | 16.6 | 28.8 | 29.2, 136 |
| totals, tail summaries, fewer workers (54b0ef1) | 1,004 | 11.3 | 10.7 | 13.1, 79 |

The nodes' whole CPU hardly moved in that pair (19.7 and 19.3 s per million rows): at that size, and with five JVMs still
compiling, scans were the smaller part. What totals remove is the part that grew with the table.

## Subtracting stray rows

At first a range on another column had to pass every row of a segment, which late rows prevent: each has about a thousand. R2 then
scanned its day, and beside ClickHouse at 50 million rows on 8 cores took 31.8 ms against 59.1, under the twofold target. Now, when only
listed outliers fail, those rows are fetched and taken out of the totals. That still copies and checks nearly every block of the
summed columns, but decodes a thousandth of them. It serves segments that lie within the range, so it helps one day's report
with one writer, whose segments are short in time, and longer ranges with many.

## Where it ended

One node on 8 cores of a shared machine, 25 million rows with `random` keys, cache off, the median of 25 runs in milliseconds to
the first row, and CPU milliseconds. R5's accounts are those of actual trades, so mostly busy ones.

| | 0.1.0 | CPU | ab0318f | CPU | The same on `raw.trades` |
|---|---|---|---|---|---|
| R1 | 10.5 | 36 | 3.6 | 8 | 3.5 |
| R1 with `max(price)`, which is scanned | 17.8 | 74 | 15.3 | 56 | 14.8 |
| R2 | 19.8 | 78 | 12.5 | 46 | 16.4 |
| R3 | 78.0 | 310 | 58.6 | 216 | 64.2 |
| R5 | 16.0 | 56 | 7.5 | 27 | 7.6 |
| sum by account | 116.7 | 400 | 48.7 | 126 | |

The newest 20 losers with `_differs` went from 947 to 20 ms, and counting all that differ from 762 to 520 ms (6467091).

`bench peers --rows 50M` on 8 cores, one run of each commit, median milliseconds. The disk had no room for 100 million.

| | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|
| Before subtracting, with 8 scan threads in place of 4 | 7.4 | 31.8 | 66.1 | 1.4 | 7.3 |
| ClickHouse's best FINAL in that run | 60.0 | 59.1 | 262.4 | 7.7 | 98.1 |
| 3c87728 | 9.4 | 26.7 | 71.2 | 1.2 | 7.2 |
| ClickHouse's best FINAL in that run | 56.4 | 56.9 | 228.5 | 6.3 | 73.0 |

R2 is the narrow one, at 2.1 times. It still scans the segments at each end of its day, and sends 8,000 rows.

The five-node run above, repeated at 79350aa with all other changes since: 17.6 CPU-seconds per million rows, R5 8.4 ms at the median and
51 at p99, and a look-up 2.1 and 27. Neither 400 million rows nor the 12 GB limit was run for this entry.
