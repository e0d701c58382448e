# Two trade-offs in the key shards

Should a shard hold full keys, or only fingerprints that it confirms from the raw rows? Should every copy probe, or one for
all? **Full keys, with every copy probing, were kept.** Each rival wins somewhere, as the tables show.

Commit a5bf0e9 holds the losers, built into the real cluster and chosen by `-Dwinnow.judge.design`. Its child d0546cb only adds
the cold cache to `scripts/rival-run.py`.

| Design | How it judges |
|---|---|
| `keys` | Every copy holds full keys, and probes for itself. |
| `fingerprints` | Shards get and keep only fingerprints and row addresses. A match is confirmed by fetching keys from holders of the raw rows. |
| `one` | The first live copy probes, and sends its rulings to the others, which have no filter. Another takes over after 150 ms of silence. |
| `warm` | As `one`, but the others keep their filters. |

## How they were measured

Five nodes of 2 GB with three copies, and the load, ran on 8 cores of a busy machine. The designs took turns, twice each, in a
different order each time. Cells give both runs. Data was on tmpfs, except for the cold replay. All 32 runs held their rate, and
every answer that was checked was right. The JVMs had `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000`.

Bytes repeat well. CPU and times do not: the machine's other work moved them by more than most gaps between designs, and runs of
half a minute include much compiling. Figures are from the last quarter. CPU and network are sums over all nodes.

## The main job's traffic

`scripts/rival-run.py ./winnow DIR DESIGN none 16e6 --keys venue --rate 600k --readers 600 --active 60`

| `venue` keys, 600,000 rows/s | `keys` | `fingerprints` | `one` |
|---|---|---|---|
| CPU-s per M rows | 11.6, 10.6 | 11.2, 10.1 | 11.3, 11.8 |
| The same over the whole run | 12.1, 12.3 | 12.3, 12.4 | 12.4, 12.2 |
| The same for judging and index threads, last quarter | 1.10, 1.03 | 1.40, 1.19 | 1.01, 1.14 |
| Index, bytes per row and copy | 13.8, 13.6 | **8.9, 8.9** | 13.6, 13.6 |
| All files, bytes per row and copy | 52.7, 58.6 | 51.7, 53.7 | 54.3, 53.3 |
| Network for judging, bytes per row | 77, 75 | **22, 22** | 77, 77 |
| All network, bytes per row | 214, 201 | **151, 166** | 219, 206 |
| Acknowledged to readable, p50 ms | 57, 68 | 90, 78 | 106, 79 |
| The same, p99.9 ms | 260, 262 | 226, 336 | 354, 255 |

`... none 5e6 --keys long --rate 200k --readers 300 --active 30`

| `long` keys, 200,000 rows/s | `keys` | `fingerprints` | `one` |
|---|---|---|---|
| CPU-s per M rows | 26.5, 34.6 | 27.9, 35.0 | 28.1, 36.8 |
| The same for judging and index threads | 2.21, 2.97 | 2.81, 3.70 | 2.53, 2.76 |
| Index, bytes per row and copy | 39.0, 38.5 | **6.3, 6.3** | 39.3, 38.7 |
| All files, bytes per row and copy | 118, 117 | **85, 85** | 118, 117 |
| Network for judging, bytes per row | 143, 142 | **25, 24** | 143, 144 |
| All network, bytes per row | 283, 352 | **207, 267** | 343, 417 |
| Acknowledged to readable, p50 ms | 25, 46 | 26, 53 | 27, 59 |
| The same, p99.9 ms | 119, 195 | 115, 238 | 129, 625 |

## A replay of old keys

`... none 4e6 --keys venue --history 2500k --rate 100k --readers 0 --disturb replay --disturb-rows 1400k`. With `cold@2.8e6` for
`none`, on the disk, indexes and segments leave the page cache once a second. The disk reads ahead by 8 MB.

| | `keys` | `fingerprints` | `one` |
|---|---|---|---|
| Cached: thousand rows replayed a second | 754, 464 | 614, 386 | 824, 464 |
| Cached: CPU-s per M rows for judging | 1.94, 2.32 | 3.14, 4.12 | 2.19, 2.35 |
| Cached: network for judging, bytes per row | 78, 78 | 70, 70 | 79, 79 |
| Cold: thousand rows replayed a second | 605, 449 | **363, 125** | 596, 420 |
| Cold: CPU-s per M rows for judging | 2.52, 2.79 | 6.21, 8.07 | 2.31, 2.52 |
| Cold: bytes read from disk per row | 143, 172 | 189, 384 | **71, 95** |
| Cold: longest stop of the watermark, ms | 70, 96 | **255, 1,242** | 105, 146 |
| Cold: other feeds, acknowledged to readable, p99.9 ms | 151, 192 | 316, 415 | 197, 265 |

## A node killed at peak

`... kill@4.8e6 5.6e6 --keys venue --rate 200k --readers 300 --active 30`. The victim does not lead the ledger.

| | `keys` | `fingerprints` | `one` | `warm` |
|---|---|---|---|---|
| Longest stop of the watermark before the kill, ms | 247, 125 | 70, 63 | 87, 159 | 161, 167 |
| The same in the 3 s after it | 207, 170 | 197, 164 | 248, 154 | 213, 121 |
| Acknowledged to readable, p99.9 ms | 505, 190 | 267, 149 | 802, 221 | 532, 271 |
| Latest row, ms after due | 941, 343 | 450, 255 | 994, 360 | 898, 446 |

A kill does not tell the designs apart, and `fingerprints` had the best times. We had expected both rivals to stall. But a killed
process closes its links at once, and a filter of three million keys is quickly rebuilt. A paused node, and a takeover in a
large index, were not measured.

## Runs that were set aside

Ten earlier runs met an overloaded machine, and are not in the tables. In the seven with the main job's traffic, acknowledgements
took 1.3 to 10 s at p99, with `keys` and `fingerprints` alike. Three were cold replays of 4 million keys in a table of 16 million.
`keys` replayed 410,000 a second, and `one` 430,000. `fingerprints` stopped the watermark for 5.3 s, read 1,981 bytes a row against
178 and 59, and was cut off by a time limit of 100 s.

## The choice

**Full keys.** Fingerprints save 5 bytes a row and copy with `venue` keys, and 33 with `long` ones, which is 28% of all files. They
also save about a quarter of the network. For long keys, few resends and dear disks, they are the better design. But they save no
CPU, since confirming costs more than the smaller index spares. And they are slowest at what this engine is for: a feed that
resends its history. A replay was a sixth slower when cached, and 1.7 to 3.6 times slower when cold. The watermark is shared, so every
feed waits with it. In a large table old keys are always cold.

**Every copy probes.** One prober halves a cold replay's reads, and needs a third of the memory for filters. It did not replay
faster, and saved no CPU that these runs can show: judging is a tenth of the whole, and the other copies must still receive and store
every key. Its rulings add a step to each round, and its median time to readable was longer in all four steady runs. And a wrong
verdict from one bad copy is copied to the others, where now it is outvoted. That decided it. If memory for filters or cold reads
come to limit a large cluster, it is the design to return to.

## A wrong guess

Both rivals were first built as bare indexes, without a network (`winnow bench index` at commit 3a61e1f). On new `venue` keys,
fingerprints judged 1.4 times as many keys per CPU-second as full keys, and a copy that only took rulings 1.9 times. Neither gain
showed in a cluster. The loss on old keys did: there it was 1.3 to 2.9 times.
