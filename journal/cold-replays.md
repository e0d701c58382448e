# Replays of cold keys, and other uneven keys

Single runs of 5 nodes of 512 MB on 8 cores of a shared machine, with `venue` keys and no readers. A memory cgroup left
about 0.4 GB of page cache for 4 to 6 GB of data. Every answer was right. The figures describe the ordinary feeds.

## The problem

An old key that is not cached costs two or three disk reads in each copy, and a new one almost none. Rounds are judged
in order, and admission shares by bytes. So one feed that resends old keys in no order (`--disturb scatter`) takes
nearly all of the shards' time. Holding acknowledgements kept the 5 s promise, but held everybody's.

| Beside 400,000 new rows/s, from 26 M rows on | Replay, rows/s | Due to acknowledged, p50 and p99 ms | Then readable, worst ms |
|---|---|---|---|
| 8 M keys in order | 723,194 | 63, 133 | 137 |
| 1 M in no order, 50,000 a statement | 86,396 | 500, 2,529 | 1,163 |
| The same, with the brake (84e9d5a) | 28,193 | 67, 1,132 | 1,191 |

## Options

| Option | Verdict |
|---|---|
| Judge other feeds' rows first | Not possible: a verdict depends on every earlier row, and the watermark is one number. |
| Charge a feed more bytes in admission | Not built. Admission is shared only while its queue is full, and the shards are saturated long before. |
| Acknowledge the feed late, by what its last statement cost | Chosen. The writer sees both signs in the ledger: many losers, and late verdicts. It needs no new message. |

Two faults of the first version were fixed in 956e917. The pieces of one large COPY rested side by side, so it was hardly
slowed, and the other feeds' last rows came at about 25,000 a second. And it slowed a replay on an idle cluster too.

## What is still weak

The brake acts only once a statement has its verdicts, and a COPY has up to eight pieces under way before that. One COPY
of a million cold keys in no order, beside 300,000 rows/s at 38 M rows, kept the promise: 1,266 ms at worst from
acknowledged to readable. But other feeds waited up to 11 s for acknowledgements, and 94.6% of their rows were readable
within 5 s of due. Admitting a feed's pieces two at a time should halve that, at some cost to a large COPY of new rows.

## Other keys

12 million rows of three columns by COPY from 6 connections, into 3 nodes on 8 cores. The tables were loaded one after
another, after two to warm up, so merges of one fall in the next. Counts of winners and losers were right.

| Key | Seconds | CPU s per M rows, 3 copies |
|---|---|---|
| `bigint`, ascending | 2.6 | 1.46 |
| `bigint`, random, a sixth of them repeats | 3.6 | 2.21 |
| (`int`, `text`, `bigint`) | 3.4 | 2.09 |
| (`bigint`, `int`, `text`) | 2.9 | 1.68 |
| `text`, ascending digits | 2.5 | 1.47 |
| Six keys, each 2 million times | 1.8 | 0.94 |

None needed work. A batch is reduced to its distinct keys before any search, so a hot key costs one search a batch.
