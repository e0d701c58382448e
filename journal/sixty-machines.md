# A tenth of the full size

The full-size run costs about 800 core-hours, so its steps were tried first on 60 machines of two cores: three zones, TLS, 5 copies, one
node of 2 GB each, and four load machines. Commit 21f04c4a, one run. The page cache was not capped.

```sh
winnow bench --url U --parts 4 --part I --keys venue --rows 4G --history 4G --even-history --even-feeds 60 \
  --rate 150k --seconds 60 --batch 400000 --poll 400 --timeout 120 --readers 300 --active 30 \
  --then name=burst,rate=1.5M,seconds=10,even --then name=replay,rate=150k,seconds=40,disturb=replay,rows=5M,at=5 \
  --then name=grow,rate=500k,seconds=150 --then name=destroy,rate=500k,seconds=100 --then name=heavy,rate=500k,seconds=120
```

**A slip in the script started ten more machines at 1.8 billion rows,** and not in the phase `grow`. So all that follows the load is of 70 machines.

| Step | Result |
|---|---|
| 4 billion rows, unpaced | 9.5 M rows/s on 60, where 0.3.0 took 4.5, and about 10 M on 70. 8.8 M over all: each feed has a fixed share, so the slowest took 80 s for the last 9%. |
| Bytes that one node sent, for each row of the cluster's | 213: keys 27, appends 94, segments 92 |
| One node's disk at 4.1 billion rows | 6.5 GB of segments and 4.3 GB of keys. Its anonymous memory was 874 MB. |
| 150,000 rows/s with readers | Held. In the first minute R2 and R3 took up to 20 s, and in its last quarter 1.1 and 2.8. |
| 1.5 M rows/s for 10 s | Held |
| The oldest day's first 5 M rows again | Held. One load machine's quarter of them took 2.3 s. |
| One machine destroyed at 500,000 rows/s | **Not held:** the watermark stood for 3.8 s, and the latest row was 8.4 s late. 312 of its 316 segments were rebuilt 31 s after it was retired, and the last four took over 40 s more. |
| [Heavy queries](heavy-queries.md) beside 500,000 rows/s | Held, with the latest row 1.4 s late |
| The generator's check | 4,193,924,990 winners, as it should be. 763 answers of one load machine, all right. |
| `verify --share 1%` | 17 s, and all verdicts agree |
| `backup`, stopped after 30 s | 2.2 M rows/s, or 130 MB/s into its one client. That is five hours for 40 billion rows. |

One load machine lost a connection once during the load, and another once. No node had logged anything, and the cause is unknown.

## Ten nodes join 60

A second cluster on the same machines, with 200 M rows of history and then 1 M rows/s with 3,000 readers. The ten started 41 s into the paced phase.
The rate was held: the latest row was 2.3 s late, and the watermark stood for 0.7 s at most. They took 40 of the 350 copies of key
ranges, and the cluster had settled 70 s after they started.

## One row in five is a resend

100 one-core machines, unpaced even feeds for 90 s, `--resend-every 5`: 4.5 M rows/s with no election. The leader's heap, read every 2 s,
stayed between 78 and 228 MB of 1,280. The 330,880,000 winners and 82,720,000 excluded rows were the generator's numbers.

## Power loss

Five machines with TLS, under `winnow promises --url U --seconds 200 --rate 3000 --rising --transactions`, with `extent.rows=20000` and
`store.volumeSegments=4`. All five lost power four times, and two of them once more. No promise was broken in 1,376,850 stored rows
and 11,464 reads. The longest stall was 11 s.

## Two trade-offs on separate machines

Three clusters of 15 machines side by side, `random` keys, unpaced for 38 s, with the settings rotated among them. The machines
did not start each turn together, so one turn of three never began, and in the others some nodes were restarted under load. That leaves
two disturbed runs each. Bytes are those of the median node, times 15.

| Setting | M rows/s in the last quarter | Cores of the median node | Bytes a row |
|---|---|---|---|
| The defaults | 1.62, 1.43 | 0.75, 0.73 | 389, 441 |
| `freeze.ownBuilds=1` | 1.62, 1.29 | 0.79, 0.67 | 264, 343 |
| `judge.copies=3` | 1.54, 1.62 | 0.67, 0.79 | 299, 394 |

Both save bytes, and neither showed a gain in rate, so both stay off. They are for links that are the limit.

## What this says of 600 machines

Five times the cores would take about 47 M rows/s if the rate grew in line. 100 machines of one core took 5.8 M, which gives 35 M.
**The 600 took 14.9 M,** with 3,000 readers on and the median node at 0.38 cores. What held them back was not traced. At that rate
40 billion rows take 45 minutes, which is about 480 core-hours before the start and the faults.
