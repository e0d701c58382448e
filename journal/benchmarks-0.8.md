# 0.8.0 beside 0.7.0

Commit 3f039ecb, with default settings and so without learning, took turns with bb86c112 on an idle 32-core machine, three runs each. Each run was these three, one after another. Every checked answer was right.

```sh
taskset -c 0-7 ./winnow bench --keys venue --rows 400M --linger 200 --batch 1000 --rate 15k --readers 0 --poll 250 --seconds 60
./winnow bench --keys random --rate 3M --rows 75M
./winnow bench --keys random --rate 1.5M --rows 400M --history 60M --even-history --seconds 45 --active 3000
```

| | 0.7.0 | 3f039ecb |
|---|---|---|
| The quiet day: due to acknowledged, p50 ms. It includes the feed's own wait of up to 200 ms. | 133.6, 132.1, 133.8 | 117.6, 117.2, 117.8 |
| Its cores | 4.6, 4.4, 4.5 | 4.4, 4.3, 4.3 |
| 3 million offered: M rows/s. No run held it. | 2.64, 2.63, 2.49 | 2.42, 2.45, 2.32 |
| Its CPU-s per M rows | 7.8, 6.5, 7.0 | 7.5, 7.2, 7.1 |
| The rush: R2's p50, ms | 17.4, 15.5, 15.2 | 13.5, 14.1, 13.3 |
| R3's | 12.0, 11.4, 11.3 | 10.3, 11.0, 10.3 |
| R5's | 18.1, 17.3, 17.0 | 17.1, 17.9, 16.3 |
| The worst p99 of the whole run, s. No report was late. | 2.8, 2.3, 1.6 | 3.3, 2.3, 2.0 |
| Its CPU-s per M rows | 12.8, 12.1, 12.0 | 12.6, 12.8, 12.3 |

**The top rate fell by about 7%,** in every pair. The cause was [found later](heavy-feed.md). The [keys' sums](key-sums.md) cost about 5% when they came, and the key index has since given a little memory to projections.
The host also kept the new build's cores waiting for 13 to 16 s a run, against 3 to 9, which may mean that it sleeps and wakes more often.

The rush without learning is as it was. So the misses in [the runs with it](projections.md#the-cache-stays) are most likely learning's own, though those had a longer history.

**One simulator seed failed on the way.** On 533b1de9, seed 3000002 broke `KEEPERS_RECOVER`: a keeper's memory for the indexes of runs was full, so it refused reads for good, and its readers scanned. No answer was wrong.
That pool has since tripled, and 312 seeds pass. It was [no leak, but merges had no room to free any](projection-sizes.md#a-full-memory).

## With learning on

The same machine, in turn, three runs each, with default settings and every checked answer right. The rush ran on ec99d7c4, with a history of 30 million rows. The others ran on 5570991a, on 8 cores:
the quiet day for 40 s, and `--batch 200 --rate 100k --feeds 48` for 30 s.

| | 0.7.0 | Now |
|---|---|---|
| The rush: held | 3 of 3 | 3 of 3 |
| Its CPU-s per M rows | 13.5, 12.8, 12.4 | 11.8, 11.8, 12.1 |
| The worst p99 of its last quarter, ms | 340, 255, 220 | 265, 316, 307 |
| That of the whole run, s | 2.7, 1.5, 1.3 | 2.9, 2.6, 2.4 |
| R1's p50, ms | 13.0, 11.0, 9.9 | 9.7, 10.2, 11.2 |
| R2's | 21.3, 16.6, 15.5 | 17.3, 18.7, 18.6 |
| R3's | 16.4, 12.7, 11.5 | 13.7, 12.9, 13.1 |
| R4's | 7.6, 6.2, 5.8 | 5.3, 5.8, 5.6 |
| R5's | 23.8, 18.4, 17.1 | 13.5, 14.2, 14.7 |
| The quiet day: a statement's p50 in the last quarter, ms | 16.5, 19.9, 16.9 | 7.0, 6.8, 6.7 |
| Its p99 | 42, 50, 39 | 19.9, 18.9, 20.4 |
| Its cores | 4.9, 5.4, 5.1 | 4.7, 4.8, 4.9 |
| Awaited batches: thousand rows/s, of 100. None held. | 71, 69, 67 | 89, 90, 84 |

In two of three pairs R2 and R3 are a little slower, and in all three the whole run's worst p99 is.

## The release

[The benchmarks page](../docs/benchmarks.md) has the commands and figures, and [0.7.0's page](figures-0.7.md) what was not measured again. No run was left out.

| Series | Build | Changed in the server since |
|---|---|---|
| ClickHouse and DuckDB | a5fc7783 | The priority of projections' builds, sinks, and all below |
| The rush, the quiet day, and the first series of the top rate | ef189276 | Level 1's deletion, a move of the key index's look-ups, an export's heap, and old views after an upgrade |
| All others | f625729c and 6ddb3843 | Nothing |

| What the page leaves out | 0.8.0 | 0.7.0 |
|---|---|---|
| One node's load, M rows/s | 4.9, 3.4, 4.6 | 3.3, 4.4, 4.0 |
| The same over ClickHouse's in that run | 4.4, 3.7, 2.6 | 3.1, 5.2, 2.5 |
| Its five reports at first sight, medians, ms | 17, 39, 115, 3.3, 13 | 21, 41, 114, 3.7, 14 |
| The first eight of the reconciliation, over DuckDB's time | 0.73, 1.05, 0.68 | 0.77, 0.75, 0.67 |
| The top rate's first series: CPU-s per M rows | 8.9, 7.7, 7.0 | 7.6, 6.5, 6.8 |
| Its R3, p99, s | 2.5, 2.0, 1.3 | 0.9, 0.7, 0.7 |

The host kept the cores waiting for 80 to 90 s in the second pair of the first four rows, for 63 s in 0.8.0's first run of the last two, and for 134 s in 0.7.0's first run of the second series.
ClickHouse's own rate varied twofold, so the aim of four times is not shown to hold.

**Learning costs the top rate about 15%.** In turn on one machine, it was 2.40, 2.37 and 2.22 million with learning, and 2.46, 2.80 and 2.86 without, at 7.2 to 8.0 CPU-s per M rows against 6.7 to 7.1.
A third of the cores or more were idle either way, so it is the heaviest feed's cycle that grows, and not the work that runs out. With learning, the rate sank to about 2.8 million after 15 s, and that feed sent its backlog alone at the end.
Why its cycle grows was not traced. The projections' syncs on a disk that has spent its burst are the first thing to look at. Learning stays on, since without it a long history's reports take 24 to 31 s.
