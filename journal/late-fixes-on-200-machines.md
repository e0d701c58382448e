# The fixes of late keepers and of a lost zone, on 200 machines

## The questions

[The run on 431 machines](climbing-to-full-size.md) collapsed in a rush and fell behind through a lost zone. The fixes have met only the simulator, whose cores and packets are a model.

1. With the whole job's 1.5 M rows/s and 3,000 active readers, do late keepers still make rows and other reports late?
2. Do the feeds keep up while the leader's zone is cut off?
3. Does a leader that has no idle time hand over?

A tenth of the job on 60 machines showed neither of the first two faults. 200 is the smallest size that has taken the whole rate, so both builds run there, on the same machines and rows.

## The run

The machines were as before: one core and 2 GiB, three zones, TLS, five copies and `venue` keys. They took 126 core-hours, the load machines included. *Old* is e87d3d56, which founded the cluster and loaded 2 billion rows. *New* is da144dd1, after all were killed and started again.
Each row is one run at 1.5 M rows/s. The order favours the old build: the new one had up to a third more rows, and cold caches. Every checked answer was right, and so was the count of winners.

| Step | Build | Rows in time | The worst report in time | R1, R2 and R3 at p50, s | Acknowledged at p99, s |
|---|---|---|---|---|---|
| 300 active readers, warm | Old | 100% | All | 0.07, 0.31, 0.59 | 1.0 |
| | New | 100% | All | 0.06, 0.27, 0.47 | 1.1 |
| The same, 4 minutes after the restart | New | 93% | 83% | 0.26, 0.82, 1.9 | 2.5 |
| 3,000 active | Old | 75% | 57% | 0.25, 0.76, 2.2 | 2.1 |
| The same, 5 minutes after the restart | New | 88% | 11% | 1.6, 14, 20 | 1.8 |
| The same, 10 minutes after | New | 85% | 34% | 0.87, 9.1, 13 | 3.3 |
| The leader's zone cut off for 25 s | Old | 78% | 68% | 0.13, 0.37, 0.70 | 4.6 |
| | New | 76% | 69% | 0.32, 0.41, 0.78 | 14 |

Where the time went in the second half of a rush, in percent of all cores:

| Build | Computing | Sending | Host | Disk | Waiting | Idle on the fullest machine, and the tenth percentile |
|---|---|---|---|---|---|---|
| Old | 36 | 21 | 9 | 0.3 | 35 | 1, 13 |
| New | 39 | 21 | 8 | 0.3 | 33 | 0, 12 |

## The answers

1. **In part.** No slice asked the holders by itself any more. R1 was late 4 times in 1,052, against 254 in 1,291, and rows were readable after 11 s at p99, against 19. But R2, R3 and R5 were late sooner, and more of them were. The rush does not hold on either build.
   Splitters took in 14 million numbers a second, where three projections need 4.5 million. A tenth of the machines were nearly full, and the host took up to a third of those.
2. **No.** The watermark stood for 2.0 s, against 3.5 s, but as many rows were late. The heaviest feed stayed 14 s behind on the node to which it had moved, and the old build's had caught up. The two runs cut different zones.
3. **Yes,** once, in the second rush. No node was marked down for it, and the watermark stood for at most 1.2 s. Its gain was not measured.

After the restart the main job missed in three steps, and held after seven minutes. The old build was not restarted here, but [missed on 431 machines](climbing-to-full-size.md#every-step) too.
