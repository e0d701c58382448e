# The promises of 0.8.0, checked against recorded clients

The tester is a model that wrote none of the code. The list and the verdicts are model-labelled. A pass is evidence, not proof.

**No run lost a row or gave a wrong answer.** These were missed:

- An Iceberg sink stood still after a clock had been ahead. That is fixed.
- Run A broke `THE_CLUSTER_RECOVERS`: a drain of three nodes took 141 s, against a limit of 120.
- The gate of 2 s was missed in 4 of 11 events by a cluster that had its cores to itself (C, at worst 2.93 s), and in many more on cores that were too few. These runs neither match nor replace the gate's own, at half the held rate on a whole machine.

Runs D, E and O6 to O8 repeated the check [on the final code](#on-the-final-code). They broke no promise of safety or recovery, and missed the gate of waits again. The other runs were on earlier commits.

## On the final code

A second tester, also a model that wrote none of the code, ran 6ddb3843. One cluster ran at a time, on 12 cores that it shared only with its clients, MinIO and Kafka. Others used the same disk. Each run was made once.

| Run | Nodes | What | Checked | Result |
|---|---|---|---|---|
| D | 5, and up to 7 | `promises` with A's options and `--aim leader,follower`: the 18 faults below, seed 831686161 | 3,158,181 rows, 58,140 reads | No promise broken. The gate was missed in 3 of 11 events, at worst 4.62 s. |
| E | 15 in three zones, then 14 | `promises` with B's options: the 7 faults below, seed 846593157 | 1,146,828 rows, 16,810 reads | No promise broken. The gate was missed in 5 of 6 events, at worst 8.23 s. |
| O6 | 5, then 7 and 5 | The separate program: 9 events, among them a power loss of all | 782,382 rows, 2,989 reads | Held |
| O7 | 15, then 17 | The separate program: 4 events | 244,785 rows, 3,007 reads | Held |
| O8 | 5 | The separate program: 3 events, with clocks up to 420 s ahead | 238,002 rows, 1,700 reads | Held. No call on a spared node failed or took over 1.2 s. |

In O6 and O7, Kafka and Iceberg each had every winner once, and four checkpoints were restored whole. Seven added columns were dropped again. Learnt projections answered 101 of 130 sampled reports and reads of `latest`, and 199 reads were also compared with a scan.

- No call failed on a spared node in D or E, whose three `shrink`s and one `resize` did not repeat A's failures.
- D's `resize` retired three nodes after 18 s, with about a fifth of A's rows. At that pace A's would take about 90 s. So A's 141 s may be due to its size as well as to overload. No drain was run at that size on idle cores.
- In O6, 16 reads failed on spared nodes with `57P03` while the store was killed or frozen. The messages that were logged name cold rows, as the manual says.
- Four reads in O6 and O7 failed with `40001`, `cached plan must not change result type`, as before.
- O7's reads took up to 7.2 s after three paused keepers resumed. This was not traced. It may be [the wait for a returned keeper](failover-waits.md).
- Clocks were at most 28 s ahead in O6 and O7. In O8 the Iceberg sink kept up after a jump of 420 s, and had every winner once.
- D and E had 18 of the 40 stock faults. The other 22, and those aimed at a freeze or a repair, were not repeated.

The cells are as in [the longest waits](#the-longest-waits).

### D: 5 nodes

| Event | Stall | Write | Report | View | Latest | Failed | Gate |
|---|---|---|---|---|---|---|---|
| `kill` of 2 | 0.42 / 0.26 | 0.60 / 0.50 | 0.42 / 0.61 | 0.34 / 0.31 | 0.32 / 2.12 | 0 | Missed |
| `pause` of 1, with the leader | 1.34 / 0.23 | 1.78 / 0.38 | 1.51 / 0.23 | 1.68 / 0.23 | 1.37 / 0.33 | 0 | Held |
| `isolate` of 2 | 0.49 / 0.33 | 0.82 / 0.58 | 1.54 / 0.41 | 0.37 / 0.18 | 0.75 / 0.35 | 0 | Held |
| `inbound` of 2, with the leader | 1.98 / 0.23 | 2.51 / 0.63 | 2.00 / 0.35 | 1.88 / 0.32 | 2.04 / 0.31 | 0 |  |
| `partial` of 1 | 1.51 / 0.08 | 3.44 / 1.50 | 2.13 / 1.33 | 4.20 / 1.15 | 1.68 / 1.31 | 0 |  |
| `clock_jump` of 2, with the leader | 0.22 / 0.21 | 0.48 / 0.46 | 0.46 / 0.46 | 0.39 / 0.20 | 0.43 / 0.43 | 0 |  |
| `power_loss` of 2 | 0.40 / 0.25 | 0.61 / 0.46 | 0.42 / 0.56 | 0.71 / 0.56 | 0.44 / 0.99 | 0 |  |
| `wipe` of 1 | 0.32 / 0.15 | 0.59 / 0.27 | 1.13 / 0.30 | 0.73 / 0.22 | 0.50 / 0.24 | 0 |  |
| `full_disk` of 1, with the leader | 1.02 / 0.13 | 1.29 / 0.35 | 1.09 / 0.23 | 1.07 / 0.22 | 1.12 / 0.34 | 0 |  |
| `stop` of 1, with the leader | 0.53 / 0.19 | 0.64 / 0.47 | 0.44 / 0.44 | 0.51 / 0.41 | 0.32 / 0.30 | 0 | Held |
| `flap` of 2, with the leader | 0.96 / 0.15 | 1.15 / 0.27 | 1.20 / 0.89 | 1.11 / 0.18 | 1.07 / 0.75 | 0 | Held |
| `grow` | 0.43 / 0.39 | 2.47 / 0.60 | 1.53 / 1.53 | 3.37 / 3.37 | 1.50 / 1.09 | 0 | Missed |
| `shrink` of 1, with the leader | 0.80 / 0.14 | 1.04 / 0.31 | 0.95 / 0.31 | 0.95 / 0.18 | 0.61 / 0.44 | 0 | Held |
| `power_loss_all` of 6, with the leader | 20.23 / 14.95 |  |  |  |  | 0 |  |
| `pause_zone` of 3, with the leader | 1.81 / 0.66 | 3.67 / 1.00 | 2.14 / 1.28 | 2.04 / 0.59 | 4.69 / 0.73 | 0 | Held |
| `destroy_zone` of 2, with the leader | 0.79 / 0.66 | 1.25 / 1.12 | 0.77 / 2.41 | 0.63 / 3.05 | 0.90 / 1.29 | 0 | Held |
| `resize` of 3 | 0.41 / 0.57 | 1.07 / 0.86 | 1.15 / 4.51 | 1.61 / 4.62 | 1.90 / 2.83 | 0 | Missed |
| `shrink` of 1, with the leader | 0.80 / 0.13 | 1.46 / 0.32 | 1.42 / 0.46 | 1.20 / 0.20 | 0.88 / 0.26 | 0 | Held |

### E: 15 nodes

| Event | Stall | Write | Report | View | Latest | Failed | Gate |
|---|---|---|---|---|---|---|---|
| `cut_zone` of 5, with the leader | 1.75 / 0.87 | 4.03 / 2.40 | 5.08 / 1.48 | 1.82 / 1.09 | 1.87 / 1.52 | 0 | Missed |
| `pause_zone` of 5, with the leader | 1.36 / 1.44 | 2.76 / 2.48 | 2.80 / 1.70 | 2.02 / 1.44 | 2.26 / 1.27 | 0 | Held |
| `isolate` of 1 | 1.08 / 1.19 | 1.86 / 2.76 | 1.41 / 2.21 | 1.20 / 1.47 | 1.42 / 1.71 | 0 | Missed |
| `partial` of 1, with the leader | 1.41 / 0.40 | 2.10 / 1.17 | 4.78 / 0.97 | 1.66 / 0.75 | 1.71 / 0.84 | 0 |  |
| `kill` of 4, with the leader | 0.96 / 0.94 | 2.82 / 1.83 | 1.76 / 3.43 | 1.35 / 1.77 | 0.96 / 5.09 | 0 | Missed |
| `shrink` of 1, with the leader | 2.02 / 0.61 | 4.95 / 2.30 | 2.86 / 1.30 | 2.77 / 2.59 | 4.27 / 1.06 | 0 | Missed |
| `destroy_zone` of 4, with the leader | 0.76 / 1.29 | 1.98 / 3.65 | 1.16 / 8.23 | 1.14 / 6.51 | 1.27 / 6.37 | 0 | Missed |

### O6: 5 nodes, 6,000 rows a second asked for

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| `pause` of the sinks' nodes, store loses answers | 1.2 / 0.2 | 1.0 / 0.1 | 0.2 / 0.1 | 0.2 / 0.1 | 1.0 / 0.3 | 0 |  |
| `isolate` of the Kafka sink's node, PUTs late | 0.5 / 0.2 | 0.1 / 0.1 | 0.1 / 0.1 | 0.1 / 0.1 | 0.1 / 0.1 | 0 |  |
| All clocks ahead | 0.1 / 0.1 | 0.1 / 0.1 | 0.2 / 0.0 | 0.1 / 0.1 | 0.1 / 0.0 | 0 |  |
| `kill` of the leader, store killed, broker killed | 0.4 / 0.1 | 1.0 / 0.3 | 0.3 / 0.4 | 1.0 / 0.9 | 1.0 / 0.9 | 5 |  |
| `split` of keepers, clocks apart | 1.1 / 0.2 | 1.2 / 0.1 | 1.2 / 0.0 | 0.1 / 0.1 | 0.5 / 0.1 | 0 |  |
| `wipe` of the Iceberg sink's node, store loses answers | 0.2 / 0.1 | 0.1 / 0.0 | 0.1 / 0.0 | 0.3 / 0.0 | 0.1 / 0.1 | 0 |  |
| `grow`, store frozen | 1.2 / 0.6 | 3.8 / 1.2 | 6.3 / 1.3 | 5.9 / 5.7 | 1.3 / 0.8 | 11 | Yes |
| `shrink` of the sinks' nodes | 1.4 / 0.1 | 0.6 / 0.0 | 2.5 / 0.6 | 2.7 / 0.3 | 0.4 / 0.1 | 0 | Yes |

### O7: 15 nodes, 3,000 rows a second asked for

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| `cut_zone` of the leader's zone, store loses answers | 3.1 / 2.4 | 1.7 / 0.8 | 2.0 / 1.3 | 2.0 / 1.2 | 2.1 / 0.6 | 0 | Yes |
| `kill` of the sinks' nodes, store frozen | 1.0 / 0.8 | 4.0 / 0.6 | 0.3 / 0.4 | 0.5 / 0.4 | 0.3 / 0.5 | 0 | Yes |
| `grow`, clocks apart | 1.9 / 0.7 | 1.1 / 0.5 | 1.1 / 0.9 | 1.8 / 1.2 | 2.9 / 0.7 | 1 | Yes |
| `pause` of keepers, PUTs late | 1.2 / 1.2 | 2.8 / 6.4 | 2.5 / 7.2 | 2.6 / 5.8 | 0.3 / 6.5 | 0 | Yes |

## The earlier runs

All ran on 8 cores of a machine that others were using, with the clients, MinIO and Kafka on the same cores. Nodes had `1g`, and were in three zones.

| Run | Commit | Nodes | What | Checked | Result |
|---|---|---|---|---|---|
| A | 504826cf | 5, then 6 | `promises --catalog --transactions --moments --amendments --views --expiry --files --set expiry.graceMillis=2000`: all 40 faults, seed 742546966 | 15,395,566 rows, 151,361 reads | `THE_CLUSTER_RECOVERS` broken at the last fault. All else held. |
| B | be2023f2 | 15 | `promises --rate 5000 --views --amendments --moments --catalog --transactions --aim leader,follower`: 8 faults, seed 154531391 | 1,168,783 rows, 18,363 reads | No promise broken |
| C | 27d44533 | 5 | `promises --rate 10000 --views --amendments --aim leader,follower`: the 11 ordinary faults, seed 536378367 | 1,467,967 rows, 42,985 reads | No promise broken. Four events missed the 2 s, by up to 0.93 s. |
| O1 | 504826cf | 5 | 3 events | 29,999 rows, 805 reads | The Iceberg sink stalled. All else held. |
| O2 | 36e65a8c | 5, then 7 | 17 events | 1,075,327 rows, 6,719 reads | Held |
| O3 | f742ccc1 | 15 | 7 events. A destroyed zone and a join were planned, and left for O5. | 71,133 rows, 3,440 reads | Held |
| O4 | f396d681 | 5, then 7 and 5 | 12 events, among them a power loss of all | 1,096,742 rows, 4,646 reads | Held |
| O5 | 27d44533 | 15, then 17 | 3 events, alone on the cores | 293,977 rows, 2,329 reads | Held |

O1, O2 and O3 ran beside A on the same cores, and so did several builds. That was a mistake as far as times go: only the faults from `kill` to `partial` and from `grow` to `chaos` had the cores to themselves. A's last checks overlapped B and the start of O4.

`winnow promises` ran unchanged. The other runs used a separate program, which is not in the repository. It takes its faults from the lab's `Rig` and `Nemesis`, and has its own clients and checker.

| Part | What it did |
|---|---|
| Feeds | One on each node, into one table with versions. 15% of rows resend, amend or cancel an earlier trade. Each value follows from the row's statement and line. |
| Reads | Twelve queries on each node, with skewed constants: five reports, two of `latest`, two materialized views, three look-ups by index. Others repeat an earlier read under `as_of`, or run one in a block with and without `winnow.cache`. |
| Changes | About every 35 s a column is added, widened twice and dropped, and its name comes back two rounds later. Columns that the reports sum are widened. Indexes are dropped and made again. |
| Bucket | A checkpoint each 4 s, and `keep_local` of 20 to 60 s. The store is frozen or killed. A proxy loses an eighth of its answers, or delivers a quarter of the PUTs 5 to 40 s late. |
| Sinks | Kafka as JSON, and Iceberg each 2 s. The broker is frozen or killed, and faults aim at the nodes that run the sinks. |
| Settings | `learn.leastRows=1000`, `learn.cpuPercent=60`, `extent.rows=8000`, and but for O1 `projection.runRows=20000`. But for O1, nodes were told of 2 or 3 processors. |
| Check | From the order of the raw rows, it works out each verdict and each answer. It compares those with every read, with the topic, with the Iceberg table as pyiceberg reads it, and with two restores from the bucket after the cluster was killed. |

Of the reads in O1 to O4, 699 were also compared with a scan in the same block. Sampled plans show that learnt projections answered 328 of 416 reports and reads of `latest`, and an index 164 of 182 look-ups.
Clocks were up to 600 s behind. They were up to 500 s ahead in O1 and 420 s in O4, but only 28 s in O2 and O3, to keep clear of the stall below.

## What was found

| Finding | Evidence | State |
|---|---|---|
| An Iceberg sink stalls until real time passes its last snapshot's. | O1: all clocks were 500 s ahead for 15 s. The sink then retried with `Invalid update timestamp`, and still lacked 4,472 rows 90 s after the feeds ended. In O2 it stood while the clocks were behind. | Fixed by fbec1072. O4 had such clocks, and every row arrived once. |
| A drain took over two minutes. | A: three of six nodes, with 15 million rows in about 3,500 segments, while O3's 15 nodes shared the cores. The logs show progress, and the first was retired after 141 s. | Overload is the likely cause, which is not proved. C's `resize` drained in 11 s, but with under a tenth of the rows. |
| A read that meets a change of its columns can fail with `40001`, `cached plan must not change result type`. | 11 of about 13,000 live reads through pgjdbc, also on nodes that no fault had struck. That widening causes it is an inference. | A retry is safe. The page on columns does not say so. |
| While the store is down, reports and views of a cold table can fail with `57P03`. | O2: 36 calls, in 43 s with the store frozen and a node wiped. Changed columns were having projections made again, which reads cold rows. | As the manual says |
| After clocks were ahead, no rows go cold for a long time. | O4: `cold_before` stood for the remaining 200 s, after a jump of 420 s. So O4 had few cold rows, and O2 nearly all. | As the manual says |
| Calls failed on spared nodes during `shrink`. | A, alone on the cores: one while it drained and two after, which may count one twice. None did in C. | Not examined |
| A read's call reached 20 s, and 17 s after `inbound`. | A, in its last four faults and in `inbound`. O3 had a write of 20 s while four nodes started. | Not examined. `inbound` ran beside a build, and the others beside a second cluster. |

## The longest waits

The gate is that no write, report, view or read of `latest` on a spared node fails or takes over 2 s in an ordinary fault. `winnow promises` allows 5 s for a zone.
Each cell has the longest call in seconds during the fault, and then while it was undone. *Stall* is the longest that the watermark stood.

### C: 5 nodes, alone on the cores

| Event | Stall | Write | Report | View | Latest | Failed | Gate |
|---|---|---|---|---|---|---|---|
| `kill` of 2 | 0.70 / 0.21 | 0.83 / 0.43 | 0.33 / 0.91 | 0.29 / 1.40 | 0.48 / 0.65 | 0 | Held |
| `pause` of 2, with the leader | 1.69 / 0.16 | 1.72 / 0.38 | 2.57 / 0.21 | 1.23 / 0.12 | 1.75 / 0.18 | 0 | Missed |
| `isolate` of 2, with the leader | 0.98 / 0.19 | 1.41 / 0.32 | 1.44 / 0.27 | 0.98 / 0.44 | 1.03 / 0.25 | 0 | Held |
| `stop` of 2 | 0.09 / 0.20 | 0.18 / 0.38 | 0.22 / 0.84 | 0.11 / 1.20 | 0.31 / 2.05 | 0 | Missed |
| `flap` of 1 | 0.86 / 0.23 | 1.02 / 0.33 | 1.58 / 0.92 | 1.53 / 1.53 | 0.82 / 0.47 | 0 | Held |
| `grow` | 0.55 / 0.17 | 1.49 / 1.49 | 2.74 / 1.90 | 2.64 / 1.00 | 2.93 / 0.62 | 0 | Missed |
| `shrink` of 1 | 0.18 / 0.11 | 0.53 / 0.21 | 1.02 / 0.18 | 1.33 / 0.70 | 1.20 / 0.16 | 0 | Held |
| `resize` of 3 | 0.23 / 0.39 | 0.55 / 0.52 | 0.61 / 1.53 | 0.48 / 2.61 | 0.54 / 2.53 | 0 | Missed |
| `cut_zone` of 2, with the leader | 2.04 / 0.16 | 2.41 / 0.39 | 2.23 / 0.45 | 3.31 / 0.21 | 2.09 / 0.75 | 0 | Held |
| `pause_zone` of 2, with the leader | 0.72 / 0.24 | 1.63 / 0.59 | 1.87 / 0.88 | 1.65 / 1.65 | - / 0.67 | 0 | Held |
| `destroy_zone` of 2, with the leader | 0.43 / 0.46 | 0.74 / 0.81 | 0.45 / 3.66 | 0.77 / 3.04 | 0.80 / 1.15 | 0 | Held |

### B: 15 nodes

| Event | Stall | Write | Report | View | Latest | Failed | Gate |
|---|---|---|---|---|---|---|---|
| `cut_zone` of 5 | 1.34 / 1.29 | 3.65 / 3.67 | 2.68 / 1.95 | 2.11 / 1.43 | 2.07 / 2.07 | 0 | Held |
| `pause_zone` of 5, with the leader | 1.91 / 0.80 | 4.00 / 2.51 | 2.97 / 1.84 | 2.75 / 1.34 | 2.12 / 1.74 | 0 | Held |
| `pause` of 1 | 0.80 / 1.24 | 2.40 / 2.40 | 3.14 / 3.14 | 2.29 / 2.96 | 1.69 / 1.74 | 0 | Missed |
| `isolate` of 1, with the leader | 1.60 / 0.60 | 2.92 / 1.48 | 2.84 / 4.08 | 2.53 / 2.53 | 2.66 / 1.58 | 0 | Missed |
| `partial` of 1, with the leader | 1.94 / 0.50 | 3.08 / 2.79 | 2.26 / 1.97 | 2.22 / 1.32 | 2.62 / 1.37 | 0 |  |
| `clock_jump` of 1, with the leader | 0.50 / 0.44 | 1.31 / 1.25 | 1.40 / 0.86 | 1.49 / 0.65 | 1.39 / 0.78 | 0 |  |
| `kill` of 4, with the leader | 0.50 / 0.81 | 1.64 / 2.08 | 1.02 / 7.31 | 0.87 / 3.79 | 1.07 / 4.29 | 0 | Missed |
| `destroy_zone` of 5, with the leader | 1.09 / 2.03 | 2.96 / 4.31 | 2.61 / 8.39 | 2.86 / 14.05 | 2.26 / 6.26 | 0 | Missed |

### A: 5 nodes, all faults

| Event | Stall | Write | Report | View | Latest | Failed | Gate |
|---|---|---|---|---|---|---|---|
| `kill` of 1 | 0.47 / 0.43 | 1.09 / 0.86 | 0.69 / 0.89 | 0.50 / 0.49 | 0.61 / 0.81 | 0 | Held |
| `pause` of 1 | 0.44 / 0.65 | 0.87 / 0.81 | 2.12 / 0.98 | 1.89 / 1.00 | 1.39 / 0.95 | 0 | Missed |
| `power_loss` of 2, with the leader | 1.13 / 0.54 | 1.73 / 0.85 | 1.24 / 3.82 | 0.98 / 3.48 | 1.28 / 4.19 | 0 |  |
| `isolate` of 2, with the leader | 3.47 / 0.43 | 3.90 / 0.77 | 3.84 / 0.68 | 3.97 / 0.61 | 3.51 / 0.58 | 0 | Missed |
| `split` of 2, with the leader | 2.57 / 0.42 | 3.86 / 1.05 | 2.88 / 1.54 | 2.28 / 1.19 | 2.93 / 0.79 | 0 |  |
| `deaf` of 1 | 0.79 / 0.46 | 1.00 / 0.97 | 0.92 / 0.66 | 1.24 / 0.60 | 0.86 / 1.15 | 0 |  |
| `mute` of 2 | 0.70 / 0.52 | 1.30 / 0.98 | 1.08 / 0.87 | 0.54 / 0.75 | 0.64 / 1.04 | 0 |  |
| `partial` of 2 | 0.53 / 0.36 | 0.84 / 0.60 | 3.35 / 3.35 | 0.61 / 0.49 | 5.42 / 5.42 | 0 |  |
| `lag` of 2, with the leader | 0.53 / 0.40 | 0.62 / 0.62 | 2.68 / 0.61 | 1.33 / 0.48 | 0.85 / 0.52 | 0 |  |
| `reset` of 5, with the leader | 0.78 / 0.57 |  |  |  |  | 0 |  |
| `wipe` of 2 | 0.73 / 0.48 | 1.35 / 0.85 | 5.69 / 1.77 | 4.65 / 1.45 | 4.46 / 1.06 | 0 |  |
| `restore` of 1 | 0.85 / 0.45 | 1.59 / 1.13 | 4.85 / 3.79 | 2.83 / 1.84 | 2.52 / 0.89 | 0 |  |
| `stale_vote` of 5, with the leader | 16.76 / 0.73 |  |  |  |  | 0 |  |
| `flip_bits` of 1 | 1.90 / 0.61 | 2.68 / 1.07 | 4.21 / 4.03 | 2.64 / 6.72 | 3.59 / 2.68 | 0 |  |
| `delete_files` of 2 | 0.69 / 0.56 | 1.32 / 1.09 | 4.98 / 1.82 | 2.49 / 1.25 | 2.68 / 3.06 | 0 |  |
| `slow_disk` of 1, with the leader | 0.50 / 0.24 | 1.00 / 0.97 | 1.57 / 1.57 | 0.86 / 0.63 | 0.71 / 0.86 | 0 |  |
| `full_disk` of 1 | 0.49 / 0.59 | 0.75 / 0.91 | 2.42 / 3.31 | 1.55 / 2.04 | 0.73 / 1.02 | 0 |  |
| `failed_sync` of 1 | 0.41 / 0.43 | 0.59 / 0.88 | 1.52 / 3.16 | 0.55 / 4.21 | 0.72 / 3.64 | 0 |  |
| `clock_jump` of 1, with the leader | 0.47 / 0.26 | 0.84 / 0.58 | 3.83 / 0.63 | 4.21 / 0.62 | 1.41 / 0.52 | 0 |  |
| `rolling_restart` of 5, with the leader | 0.80 / 0.25 |  |  |  |  | 0 |  |
| `grow` | 1.84 / 0.98 | 7.90 / 7.90 | 11.00 / 11.00 | 6.74 / 7.49 | 3.20 / 3.63 | 0 | Missed |
| `shrink` of 1, with the leader | 1.07 / 0.26 | 1.88 / 0.48 | 3.03 / 2.35 | 2.96 / 1.19 | 1.51 / 0.93 | 3 | Missed |
| `no_majority` of 4 | 19.01 / 13.89 | 12.10 / 12.10 | 5.19 / 12.29 | 4.23 / 5.85 | 3.94 / 8.75 | 63 |  |
| `kill_all` of 6, with the leader | 24.88 / 19.71 |  |  |  |  | 0 |  |
| `power_loss_all` of 6, with the leader | 25.10 / 19.50 |  |  |  |  | 0 |  |
| `chaos` of 6, with the leader | 47.77 / 16.62 |  |  |  |  | 0 |  |
| `inbound` of 2, with the leader | 4.58 / 1.00 | 5.67 / 1.67 | 17.33 / 17.33 | 15.68 / 8.66 | 16.09 / 16.09 | 2 |  |
| `full_election` of 6, with the leader | 12.44 / 3.20 |  |  |  |  | 0 |  |
| `fork` of 6, with the leader | 53.70 / 18.94 |  |  |  |  | 0 |  |
| `refound` of 6, with the leader | 31.49 / 20.51 |  |  |  |  | 0 |  |
| `voter_change` of 6, with the leader | 3.20 / 0.52 |  |  |  |  | 12 |  |
| `slow_node` of 1, with the leader | 2.29 / 0.66 | 3.25 / 2.70 | 5.37 / 6.03 | 2.08 / 4.47 | 3.43 / 3.43 | 0 |  |
| `lose_index` of 6, with the leader | 57.48 / 76.09 |  |  |  |  | 0 |  |
| `cut_zone` of 2, with the leader | 2.83 / 1.22 | 5.61 / 2.78 | 17.52 / 12.37 | 18.90 / 18.90 | 14.50 / 3.95 | 0 | Missed |
| `pause_zone` of 3, with the leader | 2.30 / 0.32 | 2.76 / 0.83 | 2.35 / 9.10 | 5.55 / 0.38 | 2.24 / 2.40 | 2 | Missed |
| `destroy_zone` of 2, with the leader | 0.92 / 1.05 | 1.44 / 2.29 | 14.91 / 7.54 | 1.49 / 5.85 | 2.82 / 3.58 | 0 | Missed |
| `strand` of 2 | 1.31 / 1.81 | 1.72 / 3.64 | 12.81 / 20.02 | 7.93 / 5.94 | 1.86 / 5.42 | 1 |  |
| `stop` of 2 | 2.07 / 2.37 | 3.65 / 4.00 | 20.02 / 20.03 | 20.03 / 20.03 | 6.72 / 7.43 | 8 | Missed |
| `flap` of 1 | 1.31 / 3.07 | 3.90 / 5.66 | 9.44 / 20.31 | 20.04 / 20.05 | 6.84 / 16.11 | 20 | Missed |
| `resize` of 3, not healed in time | 7.16 / 0.00 | 14.88 / 3.83 | 10.70 / 2.74 | 20.02 / 1.03 | 6.24 / 1.19 | 3 | Missed |

### O4: 5 nodes, 6,000 rows a second asked for

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| All clocks ahead | 0.3 / 0.2 | 0.3 / 0.1 | 0.2 / 0.1 | 0.2 / 0.2 | 0.2 / 0.1 | 0 |  |
| `pause` of the Iceberg sink's node, clocks apart | 0.6 / 0.3 | 0.5 / 0.2 | 0.2 / 0.4 | 0.7 / 0.5 | 0.4 / 0.3 | 0 |  |
| `isolate` of the Kafka sink's node, PUTs late | 1.3 / 0.2 | 0.1 / 0.1 | 0.8 / 0.1 | 0.8 / 0.1 | 0.9 / 0.1 | 0 |  |
| `pause` of the leader | 1.1 / 0.1 | 0.3 / 0.1 | 0.6 / 0.0 | 0.7 / 0.1 | 0.7 / 0.1 | 0 |  |
| `isolate` of the leader | 0.9 / 0.1 | 0.8 / 0.0 | 0.7 / 0.0 | 0.1 / 0.1 | 0.1 / 0.1 | 0 |  |
| `kill` of a keeper | 0.2 / 0.2 | 0.0 / 0.1 | 0.0 / 0.2 | 0.1 / 0.3 | 0.1 / 0.1 | 0 |  |
| `split` of the sinks' nodes, leader's clock ahead, store loses answers | 1.0 / 0.2 | 0.3 / 0.1 | 0.2 / 0.0 | 0.6 / 0.0 | 0.0 / 0.1 | 0 |  |
| `restore` of the leader, store loses answers | 0.8 / 0.3 | 0.8 / 0.1 | 0.5 / 0.2 | 0.5 / 0.7 | 0.6 / 0.1 | 0 |  |
| `pause_zone` of the leader's zone, PUTs late | 1.5 / 0.4 | 0.8 / 0.4 | 0.9 / 0.4 | 0.1 / 0.2 | 1.0 / 0.2 | 1 |  |
| `grow`, store frozen | 1.9 / 0.8 | 2.4 / 1.3 | 1.8 / 3.6 | 2.7 / 4.0 | 1.7 / 1.0 | 0 | Yes |
| `shrink` of the sinks' nodes | 1.0 / 0.2 | 1.5 / 0.1 | 3.3 / 0.6 | 4.7 / 0.2 | 0.6 / 0.3 | 0 | Yes |

### O5: 15 nodes, alone on the cores

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| `destroy_zone` of the leader's zone, store loses answers | 2.6 / 2.9 | 1.4 / 1.7 | 1.0 / 2.1 | 0.9 / 2.2 | 1.1 / 1.3 | 0 | Yes |
| `grow`, clocks apart | 3.6 / 0.9 | 3.2 / 0.9 | 1.2 / 0.6 | 2.7 / 3.2 | 1.9 / 1.8 | 0 | Yes |
| `pause` of keepers, PUTs late | 1.2 / 1.3 | 2.3 / 3.3 | 2.6 / 2.5 | 3.3 / 3.3 | 0.8 / 2.8 | 0 | Yes |

### O2: 5 nodes, beside A

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| `pause` of the sinks' nodes, store loses answers | 3.1 / 0.9 | 1.8 / 0.3 | 0.6 / 0.5 | 0.6 / 0.6 | 1.7 / 0.5 | 0 | Yes |
| `isolate` of the sinks' nodes | 1.4 / 0.5 | 0.3 / 0.1 | 0.1 / 0.1 | 0.3 / 0.2 | 0.3 / 0.2 | 0 |  |
| `pause` of the leader, PUTs late | 2.2 / 0.7 | 2.0 / 0.8 | 0.3 / 0.3 | 0.5 / 1.1 | 0.7 / 1.1 | 0 | Yes |
| `split` of keepers, leader's clock ahead | 1.2 / 1.0 | 1.5 / 0.2 | 1.4 / 0.2 | 0.9 / 0.3 | 0.6 / 0.4 | 0 |  |
| Store frozen | 0.4 / 0.3 | 1.1 / 0.8 | 0.3 / 0.2 | 0.4 / 0.4 | 4.9 / 0.3 | 4 | Yes |
| `deaf` of the leader, leader's clock behind | 1.3 / 0.4 | 0.9 / 0.2 | 0.5 / 0.3 | 0.6 / 0.3 | 1.4 / 0.3 | 0 |  |
| `mute` of the Iceberg sink's node, PUTs late | 1.0 / 0.9 | 0.6 / 0.2 | 0.6 / 0.3 | 0.6 / 0.3 | 0.5 / 0.5 | 0 |  |
| `pause` of the Kafka sink's node, broker frozen | 0.7 / 0.5 | 0.6 / 1.1 | 1.0 / 0.3 | 1.1 / 0.5 | 0.5 / 0.3 | 1 |  |
| `partial` of F with the leader, clocks apart | 1.9 / 0.6 | 1.3 / 0.2 | 0.2 / 0.2 | 0.2 / 0.1 | 1.1 / 0.2 | 0 |  |
| All clocks behind | 0.4 / 0.5 | 0.8 / 0.3 | 0.3 / 0.3 | 0.7 / 0.4 | 0.4 / 0.3 | 0 |  |
| `kill` of the leader, store killed, broker killed | 1.0 / 0.6 | 0.7 / 0.5 | 1.2 / 1.2 | 1.2 / 0.4 | 0.9 / 0.4 | 1 |  |
| `pause` of keepers, clocks apart | 1.4 / 1.4 | 1.8 / 1.3 | 0.9 / 0.9 | 1.5 / 3.9 | 0.6 / 1.2 | 0 | Yes |
| `flap` of the sinks' nodes, store loses answers | 1.5 / 0.4 | 1.9 / 0.3 | 1.0 / 0.2 | 1.1 / 0.4 | 1.6 / 0.2 | 0 |  |
| `grow` | 5.7 / 1.6 | 4.4 / 1.7 | 1.6 / 2.8 | 5.2 / 4.8 | 1.1 / 1.9 | 0 | Yes |
| `isolate` of the leader, all clocks ahead | 3.5 / 0.6 | 1.8 / 0.7 | 1.6 / 0.4 | 2.6 / 1.5 | 0.8 / 0.4 | 0 | Yes |
| `power_loss` of keepers | 1.1 / 1.4 | 1.1 / 6.7 | 1.0 / 7.2 | 0.9 / 2.6 | 0.4 / 6.6 | 0 | Yes |
| `wipe` of the Iceberg sink's node, store frozen | 1.9 / 1.0 | 2.9 / 2.7 | 8.5 / 3.8 | 5.5 / 4.7 | 2.7 / 1.9 | 36 | Yes |

### O3: 15 nodes, beside A

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| `cut_zone` of the leader's zone, store loses answers | 10.2 / 8.2 | 5.1 / 2.1 | 4.1 / 1.9 | 4.3 / 2.1 | 4.1 / 2.6 | 12 | Yes |
| `pause` of keepers, clocks apart | 4.8 / 3.2 | 5.2 / 5.2 | 5.4 / 8.5 | 4.6 / 7.2 | 4.9 / 5.5 | 1 | Yes |
| `pause_zone` of the leader's zone, PUTs late | 6.1 / 3.5 | 4.1 / 1.7 | 3.6 / 2.4 | 2.4 / 1.5 | 4.3 / 2.1 | 3 | Yes |
| `isolate` of the sinks' nodes, leader's clock ahead | 3.9 / 2.8 | 2.8 / 1.4 | 1.8 / 1.5 | 2.3 / 2.2 | 1.5 / 1.1 | 0 | Yes |
| `partial` of F with the leader, leader's clock behind | 3.1 / 2.8 | 1.5 / 1.7 | 2.0 / 1.7 | 2.3 / 2.4 | 1.8 / 2.4 | 0 | Yes |
| `kill` of F with the leader, store frozen | 2.7 / 20.0 | 1.3 / 3.7 | 1.2 / 3.9 | 0.8 / 4.0 | 1.2 / 3.9 | 4 | Yes |
| `deaf` of keepers, broker frozen | 11.0 / 7.3 | 6.3 / 6.3 | 3.7 / 3.4 | 6.6 / 5.4 | 2.7 / 5.8 | 3 | Yes |

### O1: 5 nodes, beside A

| Event | Write | Report | View | Latest | Index | Failed | Over 2 s |
|---|---|---|---|---|---|---|---|
| `pause` of the sinks' nodes | 4.9 / 2.9 | 2.4 / 1.2 | 0.9 / 1.0 | 0.9 / 0.9 | 2.1 / 1.1 | 0 | Yes |
| `isolate` of the leader, store loses answers | 3.1 / 2.0 | 1.4 / 0.9 | 4.7 / 0.9 | 0.6 / 0.5 | 3.9 / 1.2 | 0 | Yes |
| All clocks ahead | 1.9 / 1.8 | 1.9 / 1.5 | 0.8 / 0.7 | 0.6 / 2.2 | 1.4 / 1.4 | 0 | Yes |

## The promises

*Held* means that a run judged it and found nothing. *Not run* means not in these runs: most of those have tests of their own.

### New since 0.6.0

0.7.0 only mended bugs, so its promises fall under U8 below.

| Id | Promise | Page | Verdict |
|---|---|---|---|
| PR1 | A projection's answer equals the scan's at the reader's watermark: live, in a block and under `as_of`, also over `latest`. | projections | Held |
| PR2 | A shape that is asked three times is learnt, whatever its constants, and what is learnt survives a restart. | projections | Learning held. Its speed and a restart of all were not judged. |
| PR3 | Writes and the watermark never wait for a projection. If a keeper fails, another answers, or the table does. | projections | Answers held; see the waits |
| PR4 | Learnt projections keep to their budgets of disk and cores, and are forgotten when idle. `sys.projections` shows no other user's constant. | projections | Not run |
| IX1 | An index never changes an answer and is never stale. CREATE and DROP stop no feed. | indexes | Held |
| IX2 | It goes with its column, and is made again when that is widened. | indexes, columns | Answers held |
| CO1 | Columns are added, widened and dropped while feeds run. A later write of a dropped column is refused and stores nothing. A new column of the same name is NULL in earlier rows. | columns | Held. Only one write met the refusal. |
| CO2 | The past keeps its columns and their values. | columns | Held, also after a restore |
| CO3 | Defaults, `DROP NOT NULL`, renames, `_differs` after a drop, and subscriptions that still send the column | columns | Not run |
| BU1 | A checkpoint has every row below its watermark. It restores from the bucket alone, with the same numbers, verdicts and past. | bucket | Held |
| BU2 | No write, start or read of local rows waits for the store. Checkpoints catch up by themselves, under the next leader too. | bucket | Held |
| BU3 | A prefix belongs to one history. A lost or damaged object is found, and never restored. | bucket | Not run. `--check` passed on sound buckets. |
| BU4 | With `expire_after_backup`, rows expire only once a checkpoint has them. Keys are never shown or logged. | bucket | Not run |
| CR1 | Cold rows give the same answers, and a resend of one loses. | cold-rows | Held |
| CR2 | With the store down, a read that needs them fails with `57P03` within about ten seconds, and all else goes on. | cold-rows | Held |
| CR3 | Joins, repairs and restarts need only the stubs. A restore brings all rows back. | cold-rows | Held |
| CR4 | Rows go cold late, never early. A new prefix takes them along. A bad object gives `XX001`. | cold-rows | Not run |
| SK1 | Kafka gets each winner exactly once, and each partition in the order of `_seq`. | sinks | Held |
| SK2 | Iceberg gets each winner exactly once, and each snapshot equals the table at its watermark. | sinks | Held: the last snapshot row by row, all by their counts, four a run by a sum |
| SK3 | Another node takes a sink over, and no write waits for one. | sinks | Held. Iceberg missed under a wrong clock in O1, and held in O4 after the fix. |
| SK4 | Both targets follow changed columns. | sinks | Held |
| SK5 | Avro; whole statements in each commit; `hold_expiry`; stopping after a swap, a restore or a lost commit | sinks | Not run |
| JO1 | A new node raises F, votes and takes copies only once it serves. A returning one is not waited for until it has caught up. | restarting | Safety held; see the waits. Failed joins were not run. |
| JO2 | From 11 nodes there are spare voters, so all restart although one or two stay dead. | ledger | Not run |
| JO3 | Whenever writes are refused, an alarm says why and `/ready` gives 503. | http | Not run |
| UP1 | A finalized 0.7.0 upgrades a node at a time, and can go back until FINALIZE. | upgrading | Not run |
| WR1 | `RETURNING` gives the rows that won. Roles can be barred or expire. Parquet exports record their watermark. Each input and query in the changelog's breaks is refused. | writing, files, changelog | Not run |

### From the list of 0.6.0

The ids are those of that list.

| Group | Held | Missed | Not run |
|---|---|---|---|
| The brief | B1 an acknowledged row survives; B2 no key twice, no unique row excluded; B3 a fixed winner; B4 and B7 reads are whole up to a watermark that never falls; B5 five seconds; B6 raw rows stay; B8 collisions, with 18-bit fingerprints in B; B10 late rows | | B9 memory at 40 billion keys; B11 the full size; B12 is no matter for a run |
| Durability | D1 power loss of all; D2 F destroyed or older; D3, D4 rows as sent; D5 freezing; D6 repair; D7 damaged files; D10 full and failing disks; D14 no process ends | | D8 mended logs; D9, D12 how copies are placed and dropped; D11 descriptors; D13 alarms |
| Availability | A1 service with F down; A2 a minority refuses; A3 write errors; A8 slow machines; A9 a lost zone | A4 recovery, once, in A | A5, A6 their exact times; A7 hung disks; A10, A11, A13, A14 overload and replays; A12 over 32 nodes |
| The ledger | L1 no fork; L2 no lost entry; L4 unattended restarts; L7 `--found` once; L9 torn writes | | L3, L10 losses beyond F; L5, L6, L8 copied and moved folders |
| Judging | J1 the lowest `_seq` wins; J2 no gaps; J3 the full key decides; J5 a lost index is rebuilt | | J4 outvoted copies; J6 a dead copy costs no time |
| Reads | W1 to W7 watermarks, own and fresh rows, `as_of`; W8 past columns; W11 retries; W12 totals and top groups; W14 `raw`, `excluded`, `keys` | | W9 `arrival_time`; W10 jobs across swaps; W13 shared runs; W15 the notice |
| Writing | T1, T2 small transactions; T5, T6 errors; T11, T12 changes are obeyed | | T3, T4 large transactions; T7 to T10 input and conflicts; T13 swaps; T14 pipelines; T15 locks |
| Amendments | N1, N2 `latest`; N3 cancels; N4 `_replaced_version`; N6 after a whole restore | | N5 the log's checks; N3 with expiry |
| Materialized views | V1, V2 never stale; V3 made beside feeds; V4 after a restore or lost keepers; V5 a keeper fails | | V4 with expiry or time zones; V6 failing rows; V7 refusals |
| Expiry and closing | E1 keys stay; E2, E3 floors; C1, C2, C3 closed periods | | E4 to E10, C4, C5 |
| Backup | P1, P2 beside feeds and faults; P5 a whole restore; P8 winners; P11 `verify` | | P3, P4, P6, P7, P9, P10, P12 |
| Load, export and HTTP | F3, F4 loads through faults; F11 exports; H1 posts | | The rest of F and H |
| Operators | O3 drains and O5 joins, but for A's slow one; O6 `SET TOLERATE`; U1 signals | | O1, O2, O4, O7 to O12; U2 to U8 upgrades and old fixes |
| Rights | R4 REVOKE stops writes | | The rest of R |
| Kafka subscriptions, SQL and clients, limits | | | All of K, S and M |
