# Earlier runs on many machines

These are the figures of runs before 0.8.0, as the manual gave them. [Sizing](../docs/operating/sizing.md#what-has-been-run) has the latest.
Each is from one run unless more are listed, with `venue` keys unless it says otherwise. Every answer that was checked was right.
The attempts around them, the failed ones too, are in [overload](overload.md), [60 machines](sixty-machines.md) and [scale](scale.md).

## 40 billion rows on 495 machines

That many rows have run on 495 machines, with an early build of 0.6.0, which had no projections. They were virtual, with one core each, in three zones, with TLS and 5 copies.
Each node was held to 2 GiB, page cache included. Their network is a tunnel that takes about half as much of the core as the node does, and their
processors differ by up to a factor of 2. [These commands](../docs/testing/full-size-run.md) repeat it, with `PARTS=5 EVEN_FEEDS=495`.

**The rate was not held through any whole step, because reports were late.** All 52,148 checked answers were right, and the winners were exact after
every step, up to 42,531,274,992. `verify` agreed on 0.1% of the keys, and the promise checker found nothing. Seven machines were lost unplanned,
so the cluster was often repairing. On those that were left, no node was killed for memory, and the most that one took was 1,614 MiB.

![Rate, processor, memory, disk and ledger against the table's size](full-load.png)

The load took **34 M rows/s** until the quicker feeds had ended, and 23 M over all, since a few feeds took nine minutes for the last 5%.
It caused no election, and every row was readable within 3.8 s of its acknowledgement. The median disk then held 14 GiB, and the fullest 19.

The main job is 1.5 M rows/s with 3,000 readers, 300 of them active. Times to readable are those of a poll every 250 ms, and include its query.

| Step | Rows within 5 s of due | Acknowledged to readable, p99.9 and worst s | Watermark still, s | Look-up p99, s | R2, R3 and R5 p50, s | Their p99, s |
|---|---|---|---|---|---|---|
| Cold and empty, one connection a feed, 3 minutes | 100% | 1.0, 1.2 | 0.9 | 0.09 | 0.1, 0.5, 0.1 | 0.6, 4.7, 0.4 |
| Full, just after all nodes restarted, 5 minutes | 98.8% | 2.8, 3.6 | 1.1 | 0.26 | 0.3, 0.3, 7.0 | 75, 86, 66 |
| Its last quarter | 100% | 1.7, 2.0 | | 0.11 | 0.2, 0.1, 1.2 | 1.1, 15, 28 |
| 15 M rows/s for 10 s † | 100% | 2.9, 2.9 | 0.9 | 0.29 | 0.4, 0.4, 5.8 | 1.8, 12, 11 |
| The oldest 50 M rows again † | 99.2% | 6.1, 6.2 | 0.9 | 0.22 | 0.4, 0.4, 18 | 3.9, 40, 43 |
| The leader and three more killed, beside three lost machines | 99.2% | 3.0, 3.1 | 2.4 | 0.23 | 0.2, 0.2, 3.5 | 2.0, 5.8, 43 |
| The leader's zone cut off for a minute | 72.7% | 9.1, 9.2 | 5.4 | 3.1 | 0.6, 0.4, 23 | 49, 79, 84 |
| One machine slowed, one destroyed | 99.99% | 2.1, 2.7 | 1.1 | 0.11 | 0.1, 0.1, 0.4 | 0.7, 4.6, 10 |

† With a build that let more reports run at once. Its 6.2 s are over the promised 5.

With empty caches, reports queued for almost four minutes, until each day's had been made once. The report over all history (R5) is seldom cached,
and is the first to fall behind. After a stop of all nodes, all were up again within 30 to 65 s.

Heavy queries, each alone, uncached and run once by `winnow bench heavy`. A day has 500 million rows.

| Query | Seconds |
|---|---|
| R1; R5; `max` of a time; the latest 100 rows by it | 0.4; 0.3; 0.3; 0.5 |
| One account and one side, all history | 3.1 to 5.9 |
| By day and side, all history | 10.6 |
| One day: R2; R3; all 61 million groups of R3 | 0.5; 2.5 to 4.0; 4.2 to 4.5 |
| One day: `count(DISTINCT key)`; a full join with itself by key | 4.1; 9.9 |
| Counting the resends that differ, among 285 M | refused: a nearly full disk had no room to spill |

[The journal](whole-cluster.md) has every attempt. On 600 such machines, [an earlier release](overload.md) took 1.5 M rows/s
from a cold start, and held 2 billion rows.

## A tenth, with random keys

60 one-core machines in three zones, with TLS, 5 copies and 4 billion `random` rows, by [these commands](../docs/testing/full-size-run.md). Each node was held
to 2 GiB, page cache included. The main job is 150,000 rows/s with 300 readers, 30 of them active. Times to readable include a poll of up to 250 ms.

**The rate was not held, except in the burst, because reports were late.** All 5,469 checked answers were right, the winners were exact after every step,
`verify` agreed on 1% of the keys twice, and the promise checker found nothing. No node was killed for memory; the most that one took was 1,752 MiB.

| Step | Rows within 5 s of due | Acknowledged to readable, p99.9 s | Watermark still, s | Look-up p99, s | R2, R3 and R5 p99, s |
|---|---|---|---|---|---|
| Cold and empty, 3 minutes | 100% | 0.9 | 0.7 | 0.19 | 1.3, 11, 1.5 |
| Main job, 5 minutes | 100% | 1.4 | 0.7 | 0.25 | 26, 20, 14 |
| 1.5 M rows/s from even feeds, 10 s | 100% | 0.9 | 0.3 | | 4.0, 0.1, 0.8 |
| The oldest 5 M rows again | 100% | 1.0 | 0.6 | | 11, 16, 3.1 |
| The leader and three more killed | 100% | 2.1 | 1.0 | 0.41 | 47, 54, 41 |
| The leader's zone cut off for a minute | 97.1% | 4.2 | 2.6 | 1.9 | 10, 14, 5.0 |
| One machine slowed, one destroyed | 100% | 1.3 | 0.9 | 0.60 | 3.2, 11, 13 |

The unpaced load took 4.1 M rows/s, and was bound by the machines' processors. A node then had 11 GB of segments and 9 GB of keys.
A destroyed machine's replacement settled in six minutes. On 500 M rows, R3 took 5.0 s, all its groups 10.7 s, and `count(DISTINCT key)` 14.6 s.
Counting the resends that differ, among 25 M, was given up after 60 s. [The journal](tenth-with-random-keys.md) has the traces.

## The first reports on 45 machines

45 one-core machines loaded 300 M rows at 4.3 M rows/s. Then 300 readers began, beside 300,000 rows/s for 90 s, and beside unpaced feeds for a minute:

```sh
winnow bench --url ... --keys venue --rows 400M --history 300M --even-history --rate 300k --seconds 90 --then rate=0,seconds=60,even
```

| Feeds | Worst wait until readable, s | Look-up p99, s | R2, R3 and R5 p50, s | Their p99, s |
|---|---|---|---|---|
| 300,000 rows/s | 1.6 | 0.2 | 0.1, 0.2, 0.4 | 11, 11, 14 |
| Unpaced: 4.4 M rows/s | 2.9 | 0.4 | 1.1, 1.0, 8.5 | 5.5, 5.1, 26 |

The paced rate was not held, because the first reports were late. In its last quarter R5's p99 was 0.8 s. [The journal](cold-readers-on-45-machines.md) has the other builds.

## Overload

150 nodes of 256 MB on one machine of 32 cores, cold, with 3,000 readers:

```sh
winnow bench overload --rate 30M
```

Offered 30 million rows/s for 70 s, the cluster took 2.24 million. It had no election, marked no node down, and made no feed send
again. The watermark stood for 3.0 s at most. The same nodes did not then hold that rate paced.

The benchmark's poll, which aggregates every new row, once fell **29 s** behind. In a run at 20 million it fell 15 s behind, the other
figures were alike, and all 693 checked answers were right.

## 60 machines

60 virtual machines of two cores, set up in the same way, took 9.5 M rows/s unpaced from even feeds. Each row put 213 bytes on their links.
Ten more joined 60 at 1 M rows/s with 3,000 readers: the rate was held, and they took 40 of the 350 copies of key ranges.

On 70 with 4.2 billion rows, `winnow verify --share 1%` took 17 s, and `winnow backup` wrote 2.2 M rows/s. After one machine was destroyed, 312 of its 316
segments (6.5 GB) were rebuilt in 31 s.

## Three distant sites on 45 machines

Version 0.5.0 was run on 45 one-core machines in three zones, with TLS, 5 copies and a delay added between the zones:

| Load | Between the sites | Result |
|---|---|---|
| 300,000 rows a second | No delay | A small statement was acknowledged in 72 ms, at the median. |
| The same | 20 ms | It took 113 ms, and the rate held. |
| The same | 20 ms, and a site without the leader cut off for 60 s | The watermark stood for 2 s. The feeds sent 99.92% of their rows, and the slowest hundredth of reports took up to 15 s. |
| As fast as the feeds could send | 20 ms | The watermark stood for 11 s, and readers of the newest rows were up to 40 s late. |

So leave room. At its limit over distant sites, the watermark can stand for over 5 s. Unlike in those runs, [acknowledgements then wait too](../docs/internals/judging.md#when-rows-are-acknowledged).
