# What a learnt report costs, by segments and by nodes

`winnow bench costs` teaches the five reports, asks each with fresh parameters, and divides all nodes' CPU and messages by the answers, less what the nodes spend when idle.
No feed runs, so the steps that bring a projection up to a reader's watermark are not in these figures. Each is from one run.

## One connection

20 million rows on an idle machine, in CPU-ms and messages for each report.

| | R1 | R2 | R3 | R4, a look-up | R5 |
|---|---|---|---|---|---|
| 10 nodes, 1,012 segments | 2.0, 18 | 7.9, 10 | 2.8, 10 | 1.7, 10 | 1.5, 10 |
| 10 nodes, 10,012 segments | 1.8, 16 | 8.4, 10 | 1.7, 10 | 1.4, 10 | 1.9, 10 |
| 40 nodes, 1,042 segments | 5.0, 16 | 9.4, 21 | 4.4, 12 | 4.0, 16 | 5.5, 19 |

Ten times the segments cost at most 23% more. Four times the nodes cost 1.2 to 3.6 times as much, and a look-up, which reads no projection, 2.4 times.
Two messages are the keeper's. The rest read the watermark: the leader polls the voters, of which there are 9 and 13, and a large cluster does that every 10 ms.
So a lone reader pays for a whole poll each time, and its hundred reports a second also leave the JVMs less warm. The two causes were not measured apart.

## Sixteen connections

Readers share those polls, as the 300 or 3,000 of the workload do. So this became the default. Five million rows, with both clusters at once on a busy machine:

| | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|
| 10 nodes | 0.21, 1.6 | 3.8, 5.1 | 0.27, 1.7 | 0.39, 4.4 | 0.58, 4.4 |
| 40 nodes | 0.26, 1.1 | 3.8, 3.1 | 0.25, 1.0 | 0.66, 3.5 | 0.60, 4.5 |

A learnt report then costs at most a quarter more, and no more messages. In 0.7.0, R1 and R5 cost four to five times as much on 40 nodes.

## Before the release

On 36e65a8c, two clusters of three nodes with 2 million rows shared four cores of a busy machine. Each was measured twice, in CPU-ms for each report, and every checked answer was right.

```sh
winnow cluster up --dir DIR --nodes 3 --memory 1g --set extent.rows=200
winnow bench --url URL --keys venue --feeds 10 --rows 2M --history 2M --even-history --even-batch 200 --readers 0
winnow bench costs --url URL --seconds 4
```

| Segments | R1 | R2 | R3 | R4 | R5 |
|---|---|---|---|---|---|
| 1,005 | 0.36, 0.19 | 4.2, 4.1 | 0.80, 0.38 | 0.42, 0.26 | 1.19, 0.76 |
| 10,005 | 0.39, 0.16 | 4.4, 3.9 | 0.47, 0.29 | 0.32, 0.34 | 0.39, 0.46 |

No learnt report costs over a tenth more, which is far less than equal runs differ. R5 took two messages fewer in the second cluster, so its keeper was probably the readers' own node there.
The segments come from the load's small statements: `bench costs --set extent.rows=500` alone gave only 361, since a statement is not split.

`EXPLAIN ANALYZE` showed a learnt report asking one node of 10, and another asking one of 40, through each of eight coordinators. Both projections had one slice.
The CPU on 40 nodes was not measured again, since four cores could not load the benchmark's table in the time there was.
