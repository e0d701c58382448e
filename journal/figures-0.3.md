# The figures of 0.3.0

The figures on this page are of version 0.3.0, whose benchmark judged a rate by the last quarter of a run alone.
[Sizing](../docs/operating/sizing.md#what-has-been-run) has those of large clusters on this version.

[Running the benchmarks](../docs/testing/bench.md) describes the workload, the figures and how answers are checked.
Unless a figure is marked *shared*, it comes from an otherwise idle virtual machine with 32 AMD EPYC
cores, 125 GB of memory and 80 GB of free disk. That machine runs the load and all 5 nodes of 2 GB,
with 3 copies and fsync. *Shared* figures come from part of a busy machine of the same kind.
Those marked *0.2.0* were measured on that release, on a quiet machine of the same kind, and not again.
Each figure is from one run unless it says otherwise. Every answer that was checked was right.
The journal has [every run](benchmarks-0.3.md), and what limits each miss.

## The main job

200 feeds offer 1.5 million rows a second, while 3,000 readers are connected and 300 run reports.
Figures are from the last quarter. The disk had no room for 400 million of the larger keys.

```sh
./winnow bench --rate 1.5M --keys venue  --rows 400M --set index.memoryBytes=480000000
./winnow bench --rate 1.5M --keys random --rows 360M --set index.memoryBytes=432000000
./winnow bench --rate 1.5M --keys long   --rows 250M --set index.memoryBytes=300000000
```

| Each run, at commit e6a75d1 | `venue` | `random` | `long` | `venue` in 12 GB |
|---|---|---|---|---|
| Rows | 400 M | 360 M | 250 M | 400 M |
| Readable within 5 s of due | 100% in all three | 100% in all three | 100%, **98.7%: not held**, 100% | 100% |
| Due to readable, worst ms | 1,239, 224, 319 | 1,137, 1,349, 740 | 2,556, 6,132, 4,776 | 693 |
| CPU-seconds per million rows, reports included | 7.4, 7.1, 7.3 | 7.2, 7.3, 7.2 | 6.9, 8.3, 7.4 | 9.2 |
| Due to acknowledged, p50 ms | 59, 52, 53 | 61, 58, 55 | 155, 78, 92 | 72 |
| Due to acknowledged, p99 ms | 546, 90, 96 | 555, 721, 398 | 2,273, 5,341, 3,988 | 382 |
| Acknowledged to readable, p99.9 ms | 156, 84, 170 | 108, 128, 108 | 134, 202, 206 | 166 |
| Look-up (R4), p50 ms | 3.4, 3.0, 2.9 | 3.1, 3.0, 2.8 | 3.4, 4.7, 3.6 | 16 |
| Look-up (R4), p99 ms | 23, 21, 18 | 18, 17, 13 | 19, 132, 106 | 72 |
| Slowest report (R3), p99 ms | 188, 179, 192 | 204, 188, 160 | 143, 216, 188 | 356 |
| Largest node's memory, without mapped files, MB | 1,424, 1,527, 1,521 | 1,573, 1,582, 1,574 | 1,599, 1,593, 1,553 | 1,195 |
| Disk, bytes per row and copy | 39, 39, 39 | 65, 65, 66 | 90, 91, 90 | 39 |

![Rate against table size](rate-by-size.svg)

With `long` keys the cluster is at its limit: all copies share one disk, and write 0.7 GB/s to it.

**A cluster that has just started can fall behind.** Over whole runs, the latest rows were acknowledged 1.0 to 2.5 s after due with
`venue` keys, 4.1 to 6.7 s with `random` and 6.1 to 7.3 s with `long`. Every row was readable within 0.9 s of its acknowledgement.
On 16 *shared* cores, a cold start at a million rows a second was up to 15 s late.

For the last column, the nodes and the load shared a memory cgroup of 12 GB, page cache included:

```sh
./winnow bench --rate 1.5M --keys venue --rows 400M --memory 1500m --set index.memoryBytes=400000000
```

## Beside ClickHouse

One node each, in turn, on the same 16 cores and CSV files, with fsync. ClickHouse leaves the
duplicates in. These are medians of three *shared* runs of 100 million rows, with Winnow at commit 1760239.

```sh
taskset -c 0-15 ./winnow bench peers --rows 100M --repeats 5 --systems winnow,clickhouse
```

| Reports in ms, caches off | M rows/s (range) | CPU-s per M rows | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|
| Winnow | 5.82 (5.48 to 6.49) | 2.10 | 25.4 | 30.7 | 104.1 | 2.8 | 12.2 |
| ClickHouse FINAL, as loaded | 1.90 (1.75 to 1.97) | 7.01 | 1,129.5 | 186.4 | 369.2 | 35.2 | 181.9 |
| ClickHouse FINAL, fully merged | | | 74.6 | 66.6 | 224.3 | 15.3 | 115.0 |
| ClickHouse, no dedup, fully merged | | | 72.1 | 69.0 | 229.0 | 14.8 | 116.4 |

PostgreSQL 15 has one *shared* run beside 0.2.0, of 5 million rows on 12 cores (`--rows 5M --repeats 3 --systems winnow,postgresql`). It is
faster where an index on the column answers.

| Reports in ms | M rows/s | CPU-s per M rows | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|
| Winnow | 2.92 | 2.63 | 15.6 | 74.0 | 73.9 | 2.1 | 5.4 |
| PostgreSQL, indexed after loading | 0.21 | 7.49 | 137.0 | 326.9 | 5,525.5 | 0.2 | 0.3 |

## Beside the baseline

The first working version (28f3320) and e6a75d1 ran in turn, three times each, from a cold start: `winnow bench --rate 1.5M --keys long --rows 45M`.

| | Baseline | Now |
|---|---|---|
| Thousand rows a second, of 1,500 offered | 414, 651, 614 | 1,508, 1,512, 1,515 |
| Readable within 5 s of due, last quarter | 15%, 28%, 13% | 100% in all three |
| CPU-seconds per million rows, whole run | 59, 41, 42 | 13.3, 12.6, 13.3 |

## Targets for ingest

| Target | Measured | Met |
|---|---|---|
| 1.5 M rows/s held, with readers, at 400 M rows | see above | `venue`, in 12 GB too; `random` to 360 M; `long` to 250 M in two runs of three |
| Then 5 M rows/s | *0.2.0*, with readers: 91% within 5 s, the worst 7.1 s (`--rate 5M --rows 200M --keys venue --batch 200000`) | no |
| CPU for 3 copies under ClickHouse's for one | 6.9 to 8.3 with reports, against 6.7 to 7.7 without. Unpaced, without reports and with the folders in memory: 3.4 (`--rate 0 --skew 0 --feeds 40 --readers 0 --rows 160M --keys venue`) | only unpaced |
| One node at twice ClickHouse's rate | 3.1 times, for 30% of the CPU | yes |
| Key index at 10 times RocksDB's keys per CPU-second | *Shared*, `bench index --rows 16M`, for `venue`, `random` and `long`: new keys 17, 50 and 11 times; a replay 7.7, 45 and 3.4; old keys in no order 3.5, 6.2 and 3.8. With cold caches, 2.9 to 9.3. | for new keys in a warm cache |
| Acknowledged to readable, p99.9 under 250 ms | see above; it includes a 20 ms poll and a query | yes |
| Due to acknowledged, p99 under 100 ms | see above; it includes a 50 ms linger | in two runs of ten |
| Rate at 400 M rows 80% of that at 40 M, with no growth in memory | 98% or more at the offered rate. *0.2.0*: memory level from 120 M rows (`venue`) | yes |
| Under 50 bytes per row and copy, `venue` keys | see above | yes |
| 50,000 small statements a second from 2,000 connections | 64,140, p99 45 ms; on 16 *shared* cores, 45,947 (`--rows 8M --feeds 2000 --skew 0 --batch 5 --rate 0 --way insert --readers 0`) | yes |

Cases with options ran with readers as `winnow bench --rate 1.5M --rows 50M --keys venue OPTIONS`, unless the options say otherwise.

| Uneven traffic: 5 s kept? | Measured |
|---|---|
| The leader killed (`--rate 1M --disturb kill_leader`) | *Shared*: held, the latest row 825 ms after due. 53 reads failed, about as many as that node had readers. |
| A tenfold burst (`--rate 1M --rows 60M --disturb burst`) | *Shared*: held, the latest row 3.3 s after due |
| 50 tables (`--tables 50`) | *0.2.0*: held, the latest row 378 ms after due |
| One COPY of 100 million rows (`--rate 500k --rows 240M --history 200M --skew 0 --readers 0 --disturb giant_copy --disturb-rows 100M`) | *Shared*: held, the latest row 346 ms after due. The COPY took 76 s. |
| Rows of 1 kB (`--rate 300k --rows 9M --pad 1000 --readers 0`) | *Shared*: held on 16 cores, the latest row 424 ms after due. On 8 cores, **not held**: 190,000 a second. |
| Ten times the keys for each byte of filter | *Shared*, `bench index --rows 40M --bytes-per-key 0.2`: 2.7 times the CPU |
| One feed with half the rows, and one key resent 5 million times (`--hog 0.5 --disturb hot_key`) | *0.2.0*: held, the latest row 221 ms after due |
| A replay of 10 million old keys (`--disturb replay --disturb-rows 10M`) | *0.2.0*: held, the latest row 241 ms after due. The keys were still in the page cache. |
| One COPY of old keys in no order (`--disturb scatter_copy`), beside 200,000 rows/s | *Shared*, with the page cache emptied five times a second: held, and other feeds waited up to 1.1, 1.7 and 1.2 s ([the runs](cold-replays.md)) |

## Every way in

`./winnow bench ways --nodes 1 --scale 0.4`, *shared*: thousand rows a second for Winnow, then PostgreSQL.

| Table | COPY as CSV | Text | Binary | INSERT | Prepared |
|---|---|---|---|---|---|
| narrow | 1,784 / 1,245 | 4,052 / 1,198 | 3,710 / 1,061 | 1,741 / 597 | 1,312 / 495 |
| composite | 1,684 / 633 | 1,881 / 787 | 3,747 / 725 | 2,163 / 216 | 721 / 287 |
| events | 1,227 / 592 | 2,797 / 636 | 3,594 / 635 | 1,572 / 287 | 769 / 301 |
| sparse | 682 / 340 | 650 / 346 | 721 / 378 | 162 / 36 | 210 / 92 |
| documents | 425 / 153 | 569 / 169 | 633 / 140 | 333 / 104 | 283 / 146 |

`winnow load` takes 1.6 times as long as psql's `\copy` of the same file.

## Targets for reports

`./winnow bench reports --rows 100M --keys random --repeats 10`, median ms, *0.2.0*:

| Report, 5 nodes | No cache | `raw.trades` | Repeated, cached |
|---|---|---|---|
| R1 totals | 5.7 | 5.6 | 1.1 |
| R2 day by symbol | 15.9 | 18.0 | 3.7 |
| R3 netting | 51.7 | 55.4 | 1.6 |
| R4 look-up | 1.8 | 16.4 | 1.0 |
| R5 account | 3.2 | 3.3 | 1.1 |

R1 and R5 use the totals that segments [store](../docs/internals/reading.md), which is not the cache.

| Target | Measured | Met |
|---|---|---|
| Twice as fast as ClickHouse's best FINAL | R1 to R5: 2.9, 2.2, 2.2, 5.5 and 9.4 times; R2 was 1.96 times in one run of three | yes, R2 and R3 narrowly |
| No slower than ClickHouse with no dedup | 2.2 to 9.5 times as fast | yes |
| Exclusion costs under 5% | 2% on R1, and nothing measurable on the others | yes |
| A repeated report under 20 ms, at 400 M rows with feeds running | *0.2.0*, 395 M rows, 20 repeats each in psql: medians of 3.6 to 7.0 ms, the worst 23 ms | at the median |
| At 1.5 M rows/s, R4's p99 under 10 ms | see the main job | no |
| At 1.5 M rows/s, the others' p99 under 1 s | see the main job | yes |
| 50,000 look-ups a second from 3,000 connections | Commit ee49883: 86,665, p99 81 ms (`bench lookups --rows 20M --seconds 8`) | yes |

[Sizing](../docs/operating/sizing.md) has the runs on more nodes and machines.
