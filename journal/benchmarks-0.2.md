# The runs behind the benchmarks of 0.2

All are on an otherwise idle 32-core AMD EPYC virtual machine with 125 GB, its memory touched beforehand. Old and new
commits ran alternately. None is left out. `docs/benchmarks.md` has the commands and each run's other figures.

## The main job

No read failed, no row was sent again, and every answer was right. Only the `venue` runs held the rate.

| Run | Seed | By tenth: thousand rows/s | CPU s per M rows: last quarter, whole run | R1 to R5, p99 ms | Latest acknowledgement of the whole run, ms | Answers checked |
|---|---|---|---|---|---|---|
| ff4cd1c, `long` | 135820376 | 1492 1533 1471 1529 1482 1521 1318 1740 1435 1563 | 7.78, 9.75 | 31, 59, 215, 41, 58 | 8,192 | 9,753 |
| ff4cd1c, `long` | 773741196 | 1505 1562 1423 1585 1474 1382 1428 1724 1311 1802 | 7.96, 9.34 | 44, 75, 211, 57, 55 | 13,771 | 9,983 |
| ff4cd1c, `long` | 89423225 | 1513 1512 1502 1446 1558 1408 1598 1418 1596 1491 | 8.71, 9.96 | 52, 80, 277, 89, 85 | 9,159 | 9,952 |
| ac388be, `venue` | 76670941 | 1510 1501 1500 1499 1500 1499 1502 1500 1499 1501 | 8.24, 9.62 | 37, 59, 195, 26, 48 | 6,099 | 15,818 |
| ac388be, `random` | 884496235 | 1519 1497 1500 1503 1500 1497 1502 1498 1462 1543 | 7.15, 8.42 | 28, 52, 144, 31, 46 | 8,798 | 14,311 |
| ac388be, `venue` | 118299320 | 1527 1500 1501 1501 1498 1499 1502 1500 1501 1501 | 8.28, 8.83 | 34, 70, 218, 35, 70 | 3,459 | 16,076 |

The `random` miss is one dip at about 300 M rows: 1050, 1158, 1900, 1698 and 1696 thousand rows/s, every 5 s. The one
such run before 0.1.0 held the rate (`baseline.md`), and one run each cannot tell a regression from chance. The `long`
runs dip in the same way, more often. The cores were about half idle and the misses grow with the bytes in a row, so
the one disk is the suspect. Neither the disk nor the nodes were profiled.

The older commits were stopped by `timeout`, 0.1.0 after 190 s and the baseline (`--rows 100M`) after 65 s. They
reported lost connections, as expected when the nodes are stopped under them.

| Run | Seed | Rows readable | Slowest and fastest 5 s, thousand rows/s |
|---|---|---|---|
| 4d4616a, `long` | 729511907 | 231,281,462 at 182 s | 328, 2,622 |
| 4d4616a, `long` | 158235186 | 232,031,453 at 181 s | 193, 2,658 |
| 4d4616a, `long` | 501543105 | 230,821,362 at 177 s | 45, 2,351 |
| 28f3320, `venue` | 100076821 | 66,153,860 at 56 s | 844, 1,474 |
| 28f3320, `venue` | 69377570 | 77,405,312 at 56 s | 1,146, 1,587 |
| 28f3320, `venue` | 55715296 | 75,564,932 at 56 s | 1,063, 1,550 |

## The peers

100 M rows with `random` keys, on 16 cores. Every deduplicated answer was right.

| System | Seed | Rows/s | CPU s per M rows | R1 to R5, median ms |
|---|---|---|---|---|
| 4d4616a | 2952583 | 3,318,876 | 1.65 | 44.6, 39.1, 122.4, 2.6, 41.5 |
| 4d4616a | 125804203 | 4,122,122 | 1.56 | 41.6, 38.3, 105.5, 1.7, 34.3 |
| 4d4616a | 738120496 | 4,035,121 | 1.57 | 47.6, 55.8, 102.9, 2.5, 39.5 |
| d72ddbc | 584489830 | 6,998,381 | 1.98 | 9.5, 34.0, 83.4, 2.1, 12.1 |
| d72ddbc | 857420929 | 7,263,887 | 1.89 | 11.7, 37.7, 91.9, 2.7, 8.4 |
| d72ddbc | 504181327 | 6,818,681 | 2.02 | 11.2, 33.1, 97.0, 2.2, 13.4 |

| ClickHouse | Seed 584489830 | Seed 857420929 | Seed 504181327 |
|---|---|---|---|
| Rows/s; CPU s per M rows | 1,969,215; 6.35 | 1,992,493; 5.60 | 1,647,087; 6.75 |
| FINAL, as loaded | 1008.1, 156.3, 322.0, 24.1, 189.8 | 1018.9, 154.2, 327.2, 31.3, 154.5 | 1086.5, 191.1, 341.0, 41.1, 332.0 |
| No dedup, as loaded | 89.7, 73.4, 230.9, 26.8, 139.6 | 77.9, 57.8, 201.5, 23.2, 112.8 | 98.0, 75.2, 260.2, 30.0, 160.0 |
| FINAL, fully merged | 83.2, 73.7, 233.6, 13.4, 127.3 | 78.3, 67.1, 219.5, 12.2, 114.5 | 78.6, 71.9, 224.1, 12.3, 150.3 |
| No dedup, fully merged | 79.1, 61.6, 208.8, 9.3, 127.4 | 80.4, 65.7, 239.1, 10.9, 113.9 | 81.4, 67.9, 220.7, 10.5, 152.3 |

ClickHouse loaded 3.25 M rows/s in the earlier run of 20 M rows, so part of the ratio's rise comes from the larger size.
`--rows 5M --systems winnow,postgresql` (d72ddbc, seed 172049151) was stopped after 90 s, during PostgreSQL's turn, with
no figures. `bench reports`, which gives the cost of exclusion, was not run again for lack of time.

## On a second machine

The same kind of machine, commit d72ddbc, one run each, every checked answer right. `docs/benchmarks.md` has the commands.

**12 GB in all**, seed 232288612. Two small promise checks shared 6 of the cores for its first minutes. Thousand rows/s by tenth:
1505 1500 1501 1498 1503 1499 1499 1488 1426 1062. The nodes and the load took 6.4 GB, which left 4.8 GB of cache. At the end judging read
410 MB/s and scans 200, and acknowledgements were up to 29 s late. So what limits it is still the index's reads, as in
`short-memory.md`, but from 300 million rows instead of 75. The final audit then took 110 s, reading 1.3 GB/s, probably for `_differs`.

**`random` keys, 300 M rows**, seed 621566975, run because of the miss above. Every 5 s sample after the first two was within 2% of
the rate. The disk wrote about 500 MB/s, and 865 to 1,037 for 10 s, with 9% I/O wait. Such a burst on a slower disk would be the
dip, but that is a guess, and this run stopped 60 million rows sooner.

**`long` keys, 220 M rows**, seed 452235570: held, at 8.7 CPU-seconds per million rows, with acknowledgements at 881 ms (p99). The disk wrote about
700 MB/s. The one low sample, 1,385 thousand rows/s, came with 1,060 MB/s and 41% I/O wait. That supports the guess. The bursts may be
the shards' merges, which all copies reach at the same row; staggering or throttling them is the next thing to try.

**5 M rows/s** with readers, 200 M rows: acknowledgements up to 7.1 s late. Unpaced and without readers, by tenth of 420 M rows:
4.4, 5.3, 5.8, 5.0, 2.5, 3.5, 5.9, 5.2 and 4.8 M rows/s, at 2.7 to 3.2 CPU-seconds per million after the first. The dip was not traced.

**Repeated reports** in the last, paced part of that run, in ms: the first time, then the least, median and most of 20.

| R1 | R2 | R3 | R5 |
|---|---|---|---|
| 117; 3.2, 3.6, 15.1 | 349; 4.7, 7.0, 21.3 | 1,149; 2.9, 4.2, 23.4 | 140; 4.8, 6.0, 14.0 |

Those first times are of nodes that had never run a report.
