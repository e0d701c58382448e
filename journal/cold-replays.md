# Replays of cold keys, and other uneven keys

Single runs of 5 nodes of 512 MB on 8 cores of a shared machine, with `venue` keys and no readers. A memory cgroup left
about 0.4 GB of page cache for 4 to 6 GB of data. Every answer was right. The figures describe the ordinary feeds.

The mechanisms below have since become [one flow control](flow-control.md).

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

## One large COPY

The brake acts only once a statement has its verdicts, and a COPY has up to eight pieces under way before that. One COPY
of a million cold keys in no order, beside 300,000 rows/s at 38 M rows, kept the promise: 1,266 ms at worst from
acknowledged to readable. But other feeds waited up to 11 s for acknowledgements, and 94.6% of their rows were readable
within 5 s of due.

| Option | Verdict |
|---|---|
| Two pieces at a time | Not built. It bounds bytes and not keys, and slows new rows all the way through. |
| Start with few rows, and open fully if under a quarter lost | Dropped. A fifth of 16 MiB of narrow rows is still many seconds of cold keys. |
| Limit the expected old keys, by the last piece's share | Dropped. Old keys come in clumps, and in `ReplaysTest` one clean piece let others wait 2.4 s. |
| The same, with a share that fades by a fifth for each piece | Chosen (e73c5cb). |

The brake had a third fault. A feed with four statements under way blocked the others fully, so they won no rows, seemed
idle, and the brake let go. Others now count as writing for 10 s after they were last seen to.

```sh
winnow bench --rate 200k --keys venue --history 30M --rows 35M --feeds 50 --memory 1g --readers 0 \
  --disturb scatter_copy --disturb-rows 1M
```

Five nodes ran on 8 cores with one disk, before and after in turn. In place of a cgroup, a script dropped the nodes' key files from the
page cache again and again (`MADV_PAGEOUT`, then `POSIX_FADV_DONTNEED`). The ordinary feeds ran for 25 s, so the longer COPYs outlasted them.

| Dropped every | Old keys | | Others' latest acknowledgement, s after due | Then readable, worst s | The COPY, s |
|---|---|---|---|---|---|
| 2 s | 1,000,000 | Before | 1.2, 1.8, 1.7 | 0.2, 0.9, 0.2 | 12, 16, 9 |
| | | After | 0.5, 0.7, 0.6 | 0.5, 0.7, 0.8 | 26, 30, 37 |
| 0.2 s | 400,000 | Before | 6.2, 6.8, 11.8 | 3.3, 1.9, 2.3 | 26, 40, 27 |
| | | After | 1.1, 1.7, 1.2 | 1.3, 1.4, 1.4 | 50, 49, 46 |

The rate was held in every run after, and in none of the last three before. While a test suite also used the machine, a million keys
at 0.2 s made others wait 41 s before, and 8.9 s with the first version, which opened fully and lacked the brake's fix.

New keys pay one wait for verdicts in each statement over 16 MiB. Thousands of rows a second, in turn:

| `winnow bench ...` | Before | After |
|---|---|---|
| `peers --systems winnow --batch 500000` | 3,130, 2,894, 2,881 | 2,960, 3,053, 2,817 |
| `ways --alone --ways CSV --batch 10000000 --sessions 1 --scale 2 --warm-ups 3`, narrow and events | 3,560 and 2,060 | 3,980 and 1,972 |
| The first, with `--nodes 3 --memory 2g --rows 5M --sessions 2 --set order.paceMillis=200` | 545, 551 | 476, 464 |

The last row is a real cost of 14%: 0.3 s for each COPY of 500,000 rows, on a small cluster with long rounds. A large cluster starts with more, 167,000 rows
on 100 nodes. Starting open because the session's last COPY was new would remove the cost, but sending that COPY again is the very case to guard against.

A statement of up to 16 MiB is still judged whole, since it becomes readable all at once.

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
