# The benchmarks of 0.6.0

All ran on virtual machines with 32 AMD EPYC cores, each run on five new nodes of 2 GB. Versions took turns, the older first. "0.5.0" is bf8c30eb, which is that release with
the readers' verdict and its meters. The baseline is 28f3320. Its verdict covers only the feeds, and its benchmark is its own. Every checked answer was right.

"Stolen" is the seconds that the host took from all cores together. Reports have p50 / p99 in ms. CPU is the nodes' seconds per million rows.

## The rush

`--keys random --rate 1.5M --rows 400M --history 100M --even-history --seconds 60 --active 3000`. Every row was in time.

| Code | Stolen | Held | Latest row, s | CPU | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 236 | No | 0.9 | 14.1 | 18,498 / 32,555 | 21,185 / 50,135 | 24,281 / 54,460 | 12 / 104 | 19,415 / 33,260 |
| 7b5dc81a | 1 | Yes | 1.2 | 12.1 | 9 / 106 | 14 / 2,082 | 10 / 3,093 | 5 / 66 | 16 / 3,590 |
| 0.5.0 | 3 | No | 0.9 | 14.6 | 10,838 / 28,721 | 12,329 / 43,647 | 17,908 / 52,658 | 7 / 93 | 10,904 / 29,213 |
| 7b5dc81a | 3 | Yes | 1.1 | 11.7 | 9 / 106 | 13 / 1,114 | 10 / 2,396 | 5 / 60 | 15 / 1,898 |
| 0.5.0 | 1 | No | 0.7 | 14.9 | 10,043 / 23,790 | 13,287 / 41,091 | 17,465 / 51,511 | 7 / 85 | 10,756 / 23,790 |
| 7b5dc81a | 10 | Yes | 0.6 | 12.4 | 10 / 84 | 15 / 1,158 | 12 / 2,082 | 5 / 47 | 18 / 1,899 |

Just before [the work on slow spells](slow-spells.md), three traced runs held too, with R3's p99 at 2.6, 2.5 and 2.1 s. In the first the cores waited 168 s. So did one of 20 s just after it, with 2.7 s.

## 3 million rows a second, random keys

`--rate 3M --keys random --rows 120M`

| Code | Stolen | M rows/s | In time, % | Latest row, s | CPU | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 148 | 2.62 | 84.8 | 9.4 | 6.1 | 23 / 83 | 30 / 261 | 29 / 3,009 | 8 / 51 | 32 / 721 |
| Baseline | 53 | 1.17 | 44.5 | 65 | 20.9 | 37 / 410 | 66 / 1,170 | 2,812 / 17,728 | 19 / 274 | 101 / 1,092 |
| 7b5dc81a | 1 | 2.99 | 100 | 1.8 | 6.0 | 17 / 69 | 25 / 232 | 24 / 684 | 6 / 47 | 23 / 112 |
| 0.5.0 | 0 | 2.89 | 100 | 2.9 | 5.9 | 16 / 122 | 22 / 208 | 22 / 2,624 | 6 / 46 | 24 / 344 |
| Baseline | 0 | 1.30 | 39.7 | 54 | 18.7 | 28 / 102 | 53 / 395 | 2,202 / 4,190 | 14 / 98 | 61 / 194 |
| 7b5dc81a | 0 | 2.99 | 100 | 2.6 | 5.8 | 19 / 97 | 21 / 227 | 21 / 1,764 | 6 / 58 | 23 / 134 |
| 0.5.0 | 0 | 2.99 | 100 | 2.2 | 5.7 | 17 / 67 | 20 / 356 | 17 / 1,648 | 6 / 37 | 24 / 205 |
| Baseline | 0 | 1.29 | 37.0 | 56 | 19.2 | 20 / 533 | 68 / 692 | 2,173 / 10,699 | 16 / 194 | 65 / 602 |
| 7b5dc81a | 1 | 2.99 | 100 | 2.6 | 6.0 | 19 / 88 | 23 / 168 | 19 / 891 | 6 / 57 | 24 / 139 |

On another machine, 3e448ddf then held it in **none of three** runs. That machine seemed slower: its first build took 47 s, against 29 to 38. No other version ran there,
and no run was traced, so the code's own changes, such as 6cc97acc, are not ruled out. In the first run, 4 of 172 nettings were late too.

| Cores waited, s | M rows/s | In time, % | Latest row, s | CPU | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|---|---|
| 131 | 2.07 | 70.4 | 27.6 | 9.2 | 40 / 418 | 58 / 520 | 49 / 5,284 | 16 / 230 | 58 / 502 |
| 19 | 2.76 | 92.9 | 6.4 | 6.9 | 29 / 120 | 33 / 233 | 32 / 2,400 | 10 / 78 | 35 / 249 |
| 5 | 2.72 | 91.3 | 7.3 | 7.0 | 26 / 169 | 30 / 289 | 34 / 2,165 | 9 / 79 | 35 / 285 |

## 3.5 million rows a second, counter keys

`--rate 3.5M --keys venue --rows 400M --seconds 60`

| Code | Stolen | M rows/s | In time, % | Latest row, s | CPU | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 48 | 3.37 | 99.4 | 5.2 | 4.7 | 17 / 117 | 23 / 235 | 20 / 3,297 | 6 / 44 | 25 / 917 |
| 7b5dc81a | 1 | 3.49 | 100 | 2.0 | 4.2 | 16 / 115 | 20 / 143 | 16 / 1,143 | 5 / 39 | 21 / 126 |
| 0.5.0 | 2 | 3.47 | 100 | 2.7 | 4.6 | 16 / 78 | 20 / 566 | 16 / 2,026 | 5 / 33 | 22 / 236 |
| 7b5dc81a | 1 | 3.49 | 100 | 2.4 | 4.5 | 16 / 104 | 19 / 175 | 17 / 1,016 | 5 / 41 | 21 / 106 |
| 0.5.0 | 0 | 3.50 | 100 | 2.3 | 4.4 | 16 / 64 | 18 / 164 | 17 / 1,480 | 5 / 28 | 21 / 147 |
| 7b5dc81a | 1 | 3.42 | 100 | 2.4 | 4.4 | 17 / 151 | 22 / 146 | 18 / 1,143 | 6 / 40 | 22 / 104 |

In both tables 0.5.0 missed only while the host was busy, which the new code did not meet. So they do not show that it holds these rates more often.

## What the baseline can run

Its benchmark has no `--seconds` or `--even-history`. The cores waited 3 to 19 s in each of its turns, and under 3 in the others.

`--keys venue --rate 3.5M --rows 70M`

| Code | M rows/s | In time, % | Latest row, s | CPU | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|---|
| Baseline | 1.11 | 20.8 | 45 | 24.1 | 140 / 1,593 | 4,952 / 15,696 | 37 / 240 | 189 / 521 |
| c9075de2 | 3.47 | 100 | 1.3 | 5.1 | 25 / 155 | 24 / 752 | 6 / 44 | 24 / 105 |
| Baseline | 1.54 | 34.0 | 26 | 15.9 | 45 / 208 | 2,261 / 3,717 | 15 / 94 | 51 / 172 |
| c9075de2 | 3.48 | 100 | 1.4 | 5.3 | 27 / 160 | 32 / 575 | 7 / 47 | 25 / 119 |
| Baseline | 1.04 | 21.1 | 48 | 25.4 | 104 / 4,579 | 4,436 / 21,381 | 26 / 326 | 240 / 2,419 |
| c9075de2 | 3.47 | 100 | 1.5 | 5.5 | 29 / 220 | 26 / 626 | 7 / 48 | 28 / 121 |

A small rush, `--keys random --rate 1.5M --rows 40M --history 10M --active 3000`, ended without figures in all three of the baseline's runs. Its reports failed with `08006`, and the cause was not traced.

| Code | Held | Latest row, s | CPU | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|---|---|
| c9075de2 | Yes | 0.5 | 14.7 | 24 / 292 | 20 / 1,645 | 7 / 65 | 27 / 160 |
| c9075de2 | Yes | 0.5 | 15.5 | 31 / 294 | 29 / 1,704 | 10 / 64 | 38 / 194 |
| c9075de2 | Yes | 0.5 | 15.6 | 34 / 334 | 37 / 3,181 | 11 / 68 | 46 / 234 |
