# 0.8.0 in progress, beside 0.7.0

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

**The top rate fell by about 7%,** in every pair. The cause was not found. The [keys' sums](key-sums.md) cost about 5% when they came, and the key index has since given a little memory to projections.
The host also kept the new build's cores waiting for 13 to 16 s a run, against 3 to 9, which may mean that it sleeps and wakes more often.

The rush without learning is as it was. So the misses in [the runs with it](projections.md#the-cache-stays) are most likely learning's own, though those had a longer history.

**One simulator seed failed on the way.** On 533b1de9, seed 3000002 broke `KEEPERS_RECOVER`: a keeper's memory for the indexes of runs was full, so it refused reads for good, and its readers scanned. No answer was wrong.
That pool has since tripled, and 312 seeds pass. Whether the seed only needed more than the pool had, or something was not given back, has not been traced.
