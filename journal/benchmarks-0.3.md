# The runs behind the benchmarks of 0.3

The main job ran at e6a75d1 on an otherwise idle 32-core AMD EPYC virtual machine with 125 GB, its memory touched beforehand. None is left
out. No read failed, no row was sent again, and every answer was right. `docs/benchmarks.md` has the commands and the other figures.

| In order | Seed | By tenth: thousand rows/s | CPU s per M rows, whole run | Latest acknowledgement of the whole run, ms | Answers checked |
|---|---|---|---|---|---|
| `long` | 100757700 | 1466 1551 1463 1539 1489 1511 1501 1455 1550 1496 | 8.76 | 6,865 | 9,847 |
| `venue` | 967823091 | 1510 1499 1501 1500 1498 1501 1500 1500 1500 1498 | 7.69 | 1,226 | 15,854 |
| `random` | 645272819 | 1519 1501 1500 1501 1500 1500 1498 1486 1517 1498 | 7.98 | 4,088 | 14,236 |
| `long`, **not held** | 331243289 | 1513 1490 1383 1651 1499 1407 1532 1573 1435 1562 | 8.33 | 7,303 | 9,952 |
| `venue` | 662973576 | 1529 1497 1503 1499 1498 1501 1489 1513 1500 1497 | 7.53 | 2,478 | 16,109 |
| `random` | 485964601 | 1506 1503 1501 1501 1499 1499 1501 1500 1501 1493 | 8.08 | 5,276 | 14,239 |
| `long` | 800078653 | 1525 1476 1383 1670 1484 1514 1476 1528 1481 1511 | 8.19 | 6,095 | 9,872 |
| `venue` | 252253910 | 1509 1499 1498 1502 1501 1500 1499 1501 1500 1497 | 7.58 | 982 | 15,965 |
| `random` | 879429288 | 1517 1501 1502 1500 1483 1517 1500 1499 1501 1499 | 7.77 | 6,705 | 14,365 |
| `venue` in 12 GB | 658124596 | 1508 1499 1500 1500 1499 1500 1495 1506 1499 1490 | 8.98 | 2,986 | 15,837 |

[0.2.0](benchmarks-0.2.md) held two of six such runs, and not the one in 12 GB. It did not run beside these, and several changes came between: paced
merges and sieves, writing behind in turns, the catalog lease and less inlining. Which of them did how much is not known.

## What limits the misses

| Miss | What limits it |
|---|---|
| `long` keys, in one run of three | They write 660 to 730 MB/s to one disk. The largest feed has one statement of 50,000 rows in flight, so it falls behind whenever that takes over 196 ms. Traced while it was catching up, on a shared machine: 33 ms to parse, 30 to be durable, 80 to 110 to be numbered and as long to be judged. |
| 5 M rows/s | The disk. With the folders in memory, unpaced and without readers, five nodes on another such machine took 9.6 M rows/s in the last quarter of 160 million, at 2.8 CPU-seconds a million. The one paced run of 0.3, on the disk, passed my limit of 85 s and left no figures. |
| CPU under ClickHouse's | Fixed costs. At the paced rate 200 feeds send about 3,000 small statements a second, each of which wakes some 22 threads, and the nodes took 7 cores even at a fifth of the rate. [The profile](acknowledgement-tail.md#what-is-left) has no part over a fifth. |
| Acknowledgements in 100 ms | The feeds' own linger takes half. The rest is fsync behind other writes, and the ledger's commit. |

## Beside ClickHouse

Commit 1760239, on 16 cores, while two fault runs loaded the other 16. So these are noisier than 0.2's, which had the machine alone.

| Seed | M rows/s: Winnow, ClickHouse | CPU-s per M rows | Winnow's R1 to R5, ms | ClickHouse FINAL, fully merged |
|---|---|---|---|---|
| 375766031 | 5.82, 1.75 | 2.10, 7.73 | 25.5, 27.2, 106.6, 3.0, 12.2 | 74.6, 74.5, 224.3, 15.3, 115.0 |
| 787791447 | 6.49, 1.97 | 2.01, 6.74 | 25.4, 33.5, 87.2, 2.0, 12.2 | 70.1, 65.7, 247.0, 15.6, 186.0 |
| 783295833 | 5.48, 1.90 | 2.18, 7.01 | 21.0, 30.7, 104.1, 2.8, 11.5 | 78.1, 66.6, 220.9, 14.5, 105.0 |

Against 0.2.0's published runs, loading is 17% slower where ClickHouse's is 4% slower, and R1 takes twice as long. So the two versions then ran in
turn on those shared cores, as `bench peers --rows 60M --systems winnow`:

| | 0.2.0 | 6e472f4 |
|---|---|---|
| M rows/s, four runs | 4.62, 5.06, 4.94, 4.49 | 5.36, 4.95, 6.28, 4.34 |
| R1 in ms, median of the first 5 repeats | 14.4, 9.7, 10.2 | 21.9, 19.7, 24.4 |
| The same with the JVM's default inlining | | 33.8, 42.3 |
| R1 in ms, median of 60 repeats | 7.8 | 7.2 |

Loading is no slower. R1's first few runs on a node are twice as slow as in 0.2.0, and later ones are not. I blamed less inlining, wrongly.
The cause is not known.
