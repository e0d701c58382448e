# The figures as 0.7.0 published them

[Running the benchmarks](../docs/testing/bench.md) describes the workload, the figures and how answers are checked. The held rate and the rush are of 0.7.0, and other figures of 0.6.0 unless they name a release. All are from a
virtual machine with 32 AMD EPYC cores and nothing else running. Its host has other tenants, and its one disk alternates between
2.1 and 0.5 GB/s under steady writing. Each figure is from one run unless more are listed. Every answer that was checked was right.

[Sizing](../docs/operating/sizing.md#what-has-been-run) has the runs on separate machines. The journal has every run of [0.7.0](benchmarks-0.7.md), [0.6.0](benchmarks-0.6.md) and [0.4.0](benchmarks-0.4.md),
and [0.3.0's figures](figures-0.3.md) for what was not measured again: tables of 400 million rows, a 12 GB cap, uneven
traffic, look-ups a second and the key index.

## The held rate

The machine runs the load and 5 nodes of 2 GB, with 3 copies and fsync. Each run starts from empty folders and new processes, with
200 feeds and 3,000 readers, of whom 300 are active. A rate is [held](../docs/testing/bench.md#the-verdict) if 99.9% of rows are readable within 5 s of being due, and 99% of each report take under 5 s.

```sh
./winnow bench --rate 3M --keys random --rows 90M
./winnow bench --rate 3.5M --keys venue --rows 400M --seconds 60
```

The versions took turns, three runs each. Bold runs did not hold their rate.

| Keys | Version | M rows/s achieved | Netting (R3): p99, s | Look-up (R4): p99, ms | Node CPU-s per M rows |
|---|---|---|---|---|---|
| `random` | 0.7.0 | 2.91, 2.99, **2.76** | 1.2, 0.7, 0.8 | 59, 46, 73 | 6.7, 6.2, 7.1 |
| | 0.6.0 | **2.57**, 2.98, 2.98 | 3.2, 1.9, 1.9 | 129, 52, 64 | 8.0, 6.5, 6.5 |
| `venue` | 0.7.0 | **3.30**, 3.45, 3.44 | 0.5, 1.1, 0.5 | 28, 35, 32 | 4.5, 4.3, 4.3 |
| | 0.6.0 | 3.49, 3.49, 3.48 | 2.7, 0.7, 0.6 | 68, 37, 39 | 5.1, 4.4, 4.5 |

CPU includes the reports and the compilers. With `venue` keys every report's median was 23 ms at most, and the p99 of R1, R2 and R5 was under 0.14 s.

**Three million `random` rows a second are not held reliably.** On another such machine, a slightly earlier build missed in three runs of three, with 2.67, 2.76 and 2.58 million, and 0.6.0 in one.

That rate writes 830 MB/s, which is more than this disk takes while it is slow. Nodes [sit that out](../docs/internals/storage.md#a-congested-disk) for about 18 s, so a longer spell can cost the rate.
So can a busy host, or a virtual machine's first run. The late rows are then those of the heaviest feed, which sends a sixth of all through one connection. [The journal](slow-spells.md) has the traces.

## Waits

Of 0.4.0, with `--rows 400M --rate 1.5M --keys venue --seconds 40`. In ms:

| | Whole run, p50 and p99 | Last quarter, p50 and p99 |
|---|---|---|
| Due to acknowledged, with a linger of 50 | 56, 285 | 50, 81 |
| Sent to acknowledged, up to 200 rows | 20, 90 | 16, 35 |
| Acknowledged to readable, with a poll of 20 | 33, 88 | |
| Look-up (R4) | 4.4, 30 | 3.6, 14 |
| Netting (R3) | 12, 767 | |

The latest row was readable 0.7 s after it was due.

## A rolling restart

[`winnow cluster restart`](../docs/operating/restarting.md) takes the same five nodes in turn, in about 35 s.

```sh
./winnow bench --rate 1.5M --rows 400M --seconds 20 --then rate=1.5M,seconds=55,disturb=restart,at=1
```

All three runs held the rate, with every row readable within 5 s. These are the calls that other nodes served meanwhile, in ms:

| Run | A statement: p99, longest | The longest look-up | The longest report | The longest small statement in the 5 s before |
|---|---|---|---|---|
| 1 | 125, 344 | 249 | 765 | 132 |
| 2 | 103, 259 | 152 | 415 | 68 |
| 3 | 102, 323 | 225 | 383 | 71 |

The aim of delaying none by over 200 ms is missed, chiefly [while the lead moves](rolling-restarts.md). On a host that took a quarter of the cores or more, two earlier runs did not hold the rate.

## The rush

All 3,000 readers become active at once, right after an unpaced load, on the same five nodes.

```sh
./winnow bench --keys random --rate 1.5M --rows 400M --history 100M --even-history --seconds 60 --active 3000
```

| Version | Held | R2, R3 and R5: p50, ms | Their p99, s | A look-up's p99, ms | Node CPU-s per M rows |
|---|---|---|---|---|---|
| 0.7.0 | Yes | 15, 11, 17 | 1.5, 1.9, 3.1 | 49 | 11.5 |
| | Yes | 14, 11, 16 | 1.0, 1.8, 0.4 | 49 | 11.1 |
| | Yes | 14, 10, 15 | 1.0, 2.4, 2.1 | 44 | 11.0 |
| 0.6.0, in turn | Yes | 23, 16, 26 | 1.8, 3.3, 3.0 | 86 | 12.8 |
| | Yes | 14, 10, 15 | 1.6, 2.7, 2.3 | 58 | 11.5 |
| | Yes | 13, 10, 15 | 0.9, 2.1, 2.5 | 49 | 11.2 |

The slow reports are the first ones, which meet empty caches and uncompiled code.

## Small statements

In 0.4.0, five senders awaited each COPY, for 6 s a size, on nodes that started under a minute before:
`--keys venue --feeds 5 --skew 0 --rate 0 --readers 0 --poll 250 --seconds 6 --batch N`.

| Rows in a statement | 1 | 10 | 200 | 5,000 |
|---|---|---|---|---|
| Sent to acknowledged, p50 and p99 ms | 13, 26 | 10, 26 | 11, 29 | 21, 64 |
| Rows a second | 334 | 4,158 | 77,000 | 999,000 |

In 0.6.0, with 1,000 one-row INSERTs a second [from 200 senders](../docs/testing/bench.md#uneven-traffic), a statement takes 3.5 to 4.2 ms at the median and 11 to 13 at p99.
Each node uses 0.8 to 1.1 cores. That is from three runs on 3 nodes and 8 cores, after 54 s of the same load.

## Beside other systems

One node each, in turn, on the same cores and files, with fsync. The comparisons with ClickHouse and PostgreSQL are of 0.4.0. The three `winnow bench` commands below ran at the same time, on different cores.

### The workload's table

```sh
taskset -c 0-15 ./winnow bench peers --rows 50M --repeats 5 --systems winnow,clickhouse
```

| Reports in ms, caches off | M rows/s | CPU-s per M rows | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|
| Winnow | 7.06 | 1.83 | 24 | 39 | 114 | 3.6 | 11 |
| ClickHouse FINAL, as loaded | 2.54 | 6.13 | 683 | 181 | 345 | 21 | 316 |
| ClickHouse FINAL, fully merged | | | 42 | 66 | 211 | 8.8 | 101 |
| ClickHouse, no dedup, fully merged | | | 41 | 66 | 199 | 9.0 | 106 |

ClickHouse leaves the duplicates in as it loads.

### A narrow table

60 million rows of `(id bigint PRIMARY KEY, sensor int, reading bigint)` with random keys, on 8 cores. Eight sessions load CSV files of
100,000 rows: by psql's `\copy`, and by `INSERT … FROM file()` into a ReplacingMergeTree. The two are level.

| | M rows/s | CPU-s per M rows |
|---|---|---|
| Winnow | 7.7 | 0.89 |
| ClickHouse | 7.2 | 1.08 |

### Other tables

`taskset -c 28-31 ./winnow bench ways --nodes 1 --scale 0.4 --ways csv,insert`: thousand rows a second for Winnow, then PostgreSQL.

| Table | COPY as CSV | INSERT |
|---|---|---|
| Integer key | 1,514 / 839 | 1,501 / 532 |
| Composite key | 1,273 / 443 | 728 / 137 |
| UUID key | 1,097 / 381 | 866 / 225 |
| 100 sparse columns | 582 / 400 | 295 / 39 |
| Documents of 1 kB | 252 / 155 | 203 / 96 |

### Joins and wide reports

```sh
taskset -c 0-2 ./winnow bench shapes --suites tpch,wide --memory 8g --peers duckdb
```

Winnow's time over DuckDB's, as a geometric mean, for 0.6.0 on three cores of a busy machine. DuckDB runs inside the benchmark's process, and confirmed every answer.

| Suite | DuckDB with a primary key | Without |
|---|---|---|
| The 22 TPC-H queries at scale 1, not audited | 1.05, 0.59 | 0.82, 0.77 |
| 14 other reports on those tables | 0.83 | 0.81 |

### Queries beside 0.5.0

```sh
./winnow bench shapes --peers winnow --rows 5M --trades 10M --warm 8000 --memory 8g --server SCRIPT
```

The two versions took turns on four cores of a busy machine, three runs each, from a fresh load. Five nodes had half the trades. A ratio is 0.6.0's median time over 0.5.0's.

| Nodes | The five suites' geometric means | Of 106 queries, a fifth slower | The worst |
|---|---|---|---|
| One of 8 GB | 0.26 to 0.86 | None | 1.15 |
| One of 2 GB | 0.23 to 0.72 | None | 1.09 |
| Five of 2 GB, which are still compiling | 0.58 to 0.97 | [12](slower-than-0.5.md) | 1.70 |

### Reconciliation

```sh
./winnow bench shapes --suites reconciliation --peers duckdb --memory 8g
```

This suite has a clearing house's reports on 20 million trades (`--trades`) with a 24-character key and a uuid, 200,000 accounts and 8,000 symbols,
both skewed, and 8 million confirmations. DuckDB reads only the unique rows, and Winnow's cache is off. The last line is the geometric mean over
the first eight queries, which are the groupings, joins and windows. `--keep DIR` keeps the loaded data for later runs, and `--server SCRIPT` times
the build that has that `winnow` script.

These are milliseconds for 0.6.0, on one node of 8 GB with four cores of a busy machine, as medians of three runs. Over the first eight, Winnow took 0.56, 0.54 and
0.54 of DuckDB's time. Windows make most of that lead. An earlier build took 0.67 to 0.74 on eight quiet cores.

| Query | Winnow | DuckDB |
|---|---|---|
| Netting | 73 | 105 |
| Positions | 292 | 388 |
| Breaks | 253 | 338 |
| Distinct keys | 397 | 775 |
| Distinct uuids | 59 | 50 |
| Running balances | 207 | 819 |
| The latest row for each key | 547 | 3,883 |
| VWAP | 65 | 65 |
| A star join | 150 | 404 |
| Resends that differ, once worked out | 5 | 378 |
| CSV, which DuckDB sends over no socket | 785 | 635 |
| Totals; one account; top trades | 54; 7; 9 | 103; 46; 128 |
