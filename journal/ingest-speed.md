# Where the time of ingest goes

All runs are `winnow bench` with 5 nodes of 2 GB, 3 copies and fsync, on one 32-core AMD EPYC virtual machine that also
runs the load. Each is a single run, with figures from its last quarter, and every checked answer was right. None reached
400 million rows. "Noisy" marks runs in which the virtual CPUs waited over 200 s in all for their host.

| Commit | Options | Rows/s | Held | CPU s per M rows | Due to acknowledged, p50 and p99 in ms |
|---|---|---|---|---|---|
| 28f3320 | `--rows 100M --rate 1.5M` | 622,318 | no, 33.8% | 35.7 | 17,056 and 66,093 |
| 77f83c3, noisy | `--rows 90M --rate 1.5M --keys venue` | 1,213,224 | no, 83.0% | 12.4 | 213 and 14,000 |
| 338f872, noisy | `--rows 100M --rate 1.5M` | 1,057,619 | no, 72.0% | 12.8 | 356 and 26,346 |
| 5fdf9d0 | `--rows 100M --rate 1.5M` | 1,426,725 | no, 87.7% | 9.3 | 591 and 7,574 |

Without readers:

| Commit | Options | Rows/s | Held | CPU s per M rows | Due to acknowledged, p50 and p99 in ms |
|---|---|---|---|---|---|
| 338f872 | `--rows 90M --rate 1.5M --keys venue --linger 20` | 1,497,188 | yes | 6.9 | 42 and 177 |
| c153580 | `--rows 150M --rate 0 --skew 0` | 3,312,900 | unpaced | 4.6 | |
| 338f872 | `--rows 150M --rate 0 --skew 0 --batch 20000 --keys venue` | 2,136,420 | unpaced | 4.2 | |
| 77f83c3, noisy | `--rows 220M --rate 5M --keys venue` | 1,178,142 | no, 40.7% | 4.4 | 8,131 and 59,114 |
| 77f83c3, noisy | `--rows 50M --rate 1.5M --tables 50` | 1,488,592 | yes | 8.2 | 162 and 425 |
| 77f83c3, noisy | `--rows 8M --rate 300k --pad 1000` | 48,536 | no, 2.0% | 127 | 17,531 and 53,215 |
| 5fdf9d0 | `--rows 30M --rate 1M --disturb burst --keys venue` | 2,787,360 | yes | 4.2 | 161 and 1,119 |
| c153580 | `--rows 6M --rate 250k --feeds 2000 --batch 5 --linger 0 --skew 0 --way insert` | 67,066 statements | yes | 71 | 48 and 157 |

## What was missed, and what seems to limit it

**1.5 M rows/s with readers is not held.** The nodes used under half the cores, so it is not CPU. The largest feed sends
17% of all rows, one statement of at most 50,000 at a time, so it falls behind whenever a statement takes over 196 ms, and
the share of late rows (12% and 17% in two runs) is about its share. The first seconds, before the JIT has compiled
anything, give it a backlog. That it is this feed is an inference: lateness was not measured by feed.

**5 M rows/s is reached but not kept.** The unpaced `venue` run did 5.0 to 5.9 M rows/s in four of its tenths, and 1.1 M in
another, when one acknowledged row took 6.6 s to become readable. That breaks the 5 s promise. The disk is the suspect: in
the 5 M and wide-row runs, writes fell from over 1,000 to 400 or 550 MB/s while I/O wait rose to 18% and 33%. Every row is
written three times to logs, three times to segments, and its key to three shards.

**Acknowledgement p99 is 177 ms, not 100.** In the run with `--linger 20`, rows spent a mean of 4.4 ms queued and 18.6 ms
from being sent to being acknowledged, of which 3.8 ms was making them durable. The tail was not traced.

**CPU is under 4.65 s per million rows only at saturation, and never near half.** At paced rates the fixed costs of
statements, appends and rounds dominate. A profile at saturation on 9 cores (`venue` keys, 2.2 M rows/s, 3.4 s per million
rows, from 30 s after the start), by thread:

| Part | Share |
|---|---|
| JIT compilers of the five nodes | 24% |
| Judging, the shuffle and the key index | 24% |
| Freezing, with sending segments | 14% |
| Client connections: parsing COPY and encoding blocks | 13% |
| Links between nodes | 10% |
| Writer and logs | 5% |
| Ledger and sequencer | 4% |

The compilers' share looked like a loop of deoptimisations, but the compilation log shows a plain long tail: some 2,800
methods a node in a minute, none compiled more than 11 times. Longer runs should dilute it.
