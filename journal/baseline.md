# The baseline, and the runs behind the benchmarks page

The baseline is commit 28f3320. All runs here are on an otherwise idle 32-core AMD EPYC virtual machine with 125 GB,
with 5 nodes of 2 GB unless stated. None is left out. `docs/benchmarks.md` has the commands.

## Against the baseline

`--rows 15M --rate 1.5M`, `random` keys, with readers, in this order. All answers were right, and no run held the rate.
The runs are short for lack of time, so they mostly compare cold JVMs.

| Commit | Rows/s: last quarter, whole run | Within 5 s | CPU s per M rows | Acknowledged, p99 ms | Then readable, p99.9 ms | R3, R4, R5 p99 ms |
|---|---|---|---|---|---|---|
| 28f3320 | 408,625, 672,699 | 53.4% | 68.8 | 13,533 | 1,325 | 10,109, 436, 1,276 |
| 92ea9e7 | 860,766, 808,957 | 50.7% | 23.0 | 10,576 | 441 | 718, 175, 379 |
| 28f3320 | 317,434, 657,578 | 71.0% | 90.9 | 13,451 | 2,076 | 12,108, 379, 2,175 |
| 92ea9e7 | 1,024,894, 1,096,091 | 92.7% | 16.3 | 5,763 | 253 | 355, 55, 142 |
| 28f3320 | 320,490, 703,181 | 76.1% | 87.1 | 11,633 | 1,759 | 13,083, 334, 1,274 |
| 92ea9e7 | 1,120,901, 1,073,466 | 93.6% | 18.2 | 5,616 | 586 | 727, 128, 249 |

## Full size

| Run | Seed | By tenth: thousand rows/s | CPU s per M rows | MB on the largest node |
|---|---|---|---|---|
| 92ea9e7, `venue`, 400 M | 767611563 | 1456 1547 1505 1500 1496 1505 1494 1505 1503 1495 | 17.0 10.2 10.6 10.8 11.4 12.0 12.5 12.7 13.5 14.5 | 1012 1521 1634 1625 1646 1619 1634 1628 1624 1626 |
| a525886, `venue`, 400 M | 381722934 | 1508 1497 1502 1498 1500 1497 1498 1501 1506 1494 | 15.9 10.3 9.9 11.2 12.1 12.0 12.3 12.9 13.0 14.1 | 1002 1645 1637 1645 1655 1669 1651 1651 1651 1653 |
| d89b9dd, `random`, 360 M | 91139101 | 1455 1572 1502 1499 1499 1501 1498 1501 1486 1512 | 16.7 11.1 10.9 10.5 11.2 10.5 10.9 11.3 12.2 12.7 | 1041 1379 1479 1527 1554 1640 1633 1650 1642 1629 |
| d89b9dd, `long`, 250 M | 402817174 | 1290 1593 1288 1636 1104 1841 890 2138 983 790 | 20.4 11.9 9.8 10.7 12.1 11.0 15.9 9.6 14.7 16.5 | 864 1247 1480 1504 1567 1570 1600 1614 1594 1596 |

The misses in `ingest-speed.md` for `venue` and `random` keys did not recur here, with memory touched beforehand and
longer runs. Every run starts behind, until the code is compiled. CPU for each row then rises with the table, probably
because R5 reads all history. With `long` keys, writes swung between 0.5 and 1 GB/s with up to 27% I/O wait, so the
one disk under all copies is the likely limit. No profile was taken on this machine.

## 12 GB in all

The nodes (`--memory 1500m`, 200 MB of index each) and the load shared one memory cgroup. Thousand rows/s, every 5 s:

| Commit | Rates | Disk reads at the end |
|---|---|---|
| d89b9dd | 747 1608 1833 1648 1626 1145 1810 1454 1436 1061 1046 1043 795 966 853 875 693 544 483 611 635 315 349 364 396 432 361 357 283 276 0 136 358 132 264 201 69 201 55 61 0 38 102 | 1.2 GB/s |
| ee49883 | 841 1187 1807 1891 1630 1604 1478 1475 1519 1459 1384 1331 1372 1159 1015 1036 940 929 801 544 754 687 670 667 708 644 801 512 627 426 346 | 0.7 GB/s |

In the first, nothing became readable for two whole 5 s samples, the ledger began a new term, and the benchmark gave up
when a feed kept being refused for lack of client memory. No node was killed for memory. Segments were mapped with the
kernel's read-around, 8 MB on such a disk, for each missed chunk of a few kB. They now read 128 kB ahead themselves,
after a slow copy. At 130 million rows that gave about 700,000 rows/s instead of 280,000, in one run each. The second
run was cut off at 165 s, so it does not show that the stalls are gone, and the cost to cached scans was not isolated.
The rate still falls. What is read was not traced; R5's columns over all history are the suspect.

## Other runs

| Commit | Run | Result |
|---|---|---|
| a525886 | small statements | 52,318 a second, 49.8 CPU s per M rows, acknowledged in 33 ms (p50) and 57 ms (p99) |
| ee49883 | `reports`, 100 M rows | cut off at 70 s, after R3 |
| ee49883 | `peers`, 100 M rows, 16 cores | cut off at 170 s, during ClickHouse's turn, with no figures |
| 92ea9e7 | `peers`, 20 M rows, seed 855446076 | on the benchmarks page; ClickHouse with no dedup, as loaded, took 24.2, 62.8, 233.5, 13.9 and 59.8 ms |
| ee49883 | `lookups` | 86,665 a second; 1,352,968 answers right |
| ee49883 | leader killed | 1,499,320 rows/s, held; 22,973 rows sent again; 1,821 answers right |
| ee49883 | 25 nodes | 14,836 rows/s, held; 1,498 CPU s per M rows; R1 to R5 p99 152, 292, 834, 107, 237 ms |

The ee49883 runs were made just before it was rebased, so they lack e97112f and fec5280.
