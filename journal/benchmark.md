# The benchmark's design

## Checking every answer during the stream

A report's answer depends on which rows its watermark covers, and the generator cannot keep 400
million rows. Three things make an exact check cheap:

- A winner is a pure function of the seed, its feed and its ordinal.
- A feed has one statement in flight, so a watermark covers a prefix of each feed.
- Prefixes only grow, so one sweep over the generator answers all of a run's reports.

Recomputing each answer as it arrives was rejected on paper: R5 needs a pass over all history, nine
times a second, on the cores under test. The sweep runs after the stream instead. The oracle was
itself checked against ClickHouse and PostgreSQL, which agreed on all five reports at 3 million rows.

## Differing resends

The oracle must know which of two differing rows wins. Making a feed wait until the original is
acknowledged would couple all feeds: one row in 2,000 differs, so nearly every large statement would
wait for some other feed, and one stalled feed would look like a stalled cluster. Instead a differing
resend picks its target among rows that are already acknowledged. Winners stay a pure function of the
seed, and only the losers depend on timing. Real races for one key are left to the promise check.

## Measuring "readable"

| Option | Verdict |
|---|---|
| Compare `watermark()` with rows acknowledged | Does not say whose rows are covered. |
| Look up a sample of keys | Misses the rare slow statement, which is what p99.9 is about. |
| Poll `WHERE _seq >= last GROUP BY feed_id` | Chosen. It times every statement through a real read, and checks atomicity as it goes. |

The price is that figures include up to one poll (20 ms) and one query, and that the nodes' CPU
includes 50 small queries a second.

## What the generator costs

Unpaced, with statements of up to 50,000 rows, the whole load process took 0.49 to 0.65 CPU-seconds
per million rows over COPY. At 3,000 statements a second the driver's cost per statement dominates:
1.7 s at 300,000 rows/s. Prepared batches cost it 13.9 s.

## Uneven traffic

One short run each, on 3 nodes that shared 9 cores with the generator, on tables of at most 6 million
rows. They show that the scenarios work and that the other feeds keep their 5 s, not how far that holds.

| Case | Ordinary rows/s | Their worst due-to-readable |
|---|---|---|
| Ten seconds' rows in one | 100,000 | 193 ms |
| 3 M old keys replayed, at 454,000/s | 200,000 | 359 ms |
| One key resent 3 M times, at 567,000/s | 200,000 | 405 ms |
| One COPY of 10 M rows, in 17 s | 100,000 | 353 ms |
| One feed with half the rows | 300,000 | 592 ms |
| Rows of 2 KB | 40,000 | 277 ms |
| 50 tables, polled every 200 ms | 200,000 | 515 ms |
| 2,000 connections, 5 rows an INSERT | 37,753 statements/s, unpaced | 261 ms |

## Being fair to ClickHouse

`PARTITION BY toDate(business_time)` is its best layout, but late rows would give each batch about a
hundred partitions. They share one instead, and its day reports filter on the partition column
directly. Its merges after the last insert are not counted, and it is also timed fully merged.
