# Feeds behind a full disk queue

Five nodes on 32 cores held 3 M rows/s with `random` keys in one run of three, and [the rush](scheduler.md) in two. The late rows were the
heaviest feed's. It awaits 50,000 rows at a time, so at 3 M it needs a cycle of 98 ms. Figures are from single runs, on a host that took from none to a quarter of the cores.

## The causes

That feed's cycle at 3 M, in mean ms:

| | Whole cycle | Until numbered | Held for verdicts | A log's fsync |
|---|---|---|---|---|
| The first 6 s | 270 to 380 | 116 to 167 | 117 to 139 | 5 |
| Warm | 93 | 33 | 32 | 3 |
| While the disk is slow | 250 to 375 | 130 to 199 | 95 to 120 | 25 to 40 |

A cold start put it 6 s behind, and warm it only just kept pace. The limit on unjudged rows, 83,000, was 28 ms of this load.

The disk slows after 15 to 25 s. A probe found that it overwrites at 2.9 GB/s, and takes blocks that it has never had at 0.8 GB/s. Slow phases of the
runs took 0.4 to 0.65 GB/s in all. Each fsync then stood behind a megabyte from every node, and judging waited for its key log's turn behind the segments.

## Each change

| Change, each on top of the last | Effect |
|---|---|
| More unjudged rows while all indexes are cached (`PromptRows`) | No hold. A warm statement takes 28 to 60 ms, not 80. A cold start costs 1.6 to 3.4 s, and 7.3 on a busy host. |
| Judging does not wait for its key log | With the above, 174 to 237 ms on the slow disk. **The rush collapsed:** that wait had been all that tied an unpaced load to freezing. The load left 52 to 101 million rows in logs, and R5 took 14 s at the median. |
| Large files rest after a slow step (`DiskTurns`) | 82 to 109 ms on the slow disk, with rests of twice the delay. Ten times gained nothing more. |
| A flood is braked while freezing is overdue (`FreezingDebt`) | The rush begins with 4 to 17 million rows in logs. |

The first change looked weak at the start of each run, since a closed index counted as uncached, which is remembered for 10 s.

## Two designs

Three runs of each case, with the seconds that the machine's cores waited for the host in brackets. Bold runs were not held.

| Design | 3 M: the latest row, s | The rush: R5's p99, s |
|---|---|---|
| Segments before key logs, rests from 4 ms, up to 25 million rows of debt (chosen) | 4.4 (21), **6.5** (4), 2.3 (9) | 1.6 (147), 1.1 (6), 1.7 (29) |
| Key logs first, from 3 ms, up to 50 million (the commit "Send key logs before segments…") | **13.0** (79), 3.1 (19), 1.3 (0) | **5.4** (40), 2.7 (5), 2.9 (2) |

The second set's loads may also have been faster, so three runs do not settle it. The first design with rests from 3 ms held 3 M in three traced runs of six.
One miss came when 10 s of deferred key logs had to be written while the disk was still slow, and two when the host took 4 to 10 cores.

## The cold start: nothing kept

The heaviest feed's worst lag in the first 9 s, in seconds. The runs took turns, while the host grew quieter.

| As it is | Nice values, as in large clusters | Short time slices for all but bulk threads | Later optimising, for 40% less compiling |
|---|---|---|---|
| 7.3, 3.4, 2.6, 1.6 | 3.7, 3.0, 1.2 | 5.6, 4.4, 2.6, 1.8 | 6.1, 4.2, 2.2 |

## Elsewhere

One node of 8 GB took 7.4, 6.5 and 7.5 M unpaced rows a second from 16 equal feeds, against 5.4, 5.7 and 7.2 before, in turn. Forty nodes of 1 GB took 0.95 M in one run.
The tail saw every row within 1.8 s of its acknowledgement. R3 took 2.7 s at the median and 15 s at p99, and the other reports' medians were under 0.8 s.

## What the wider limit risks

Rows that were acknowledged while the indexes were cached cannot be taken back when the cache empties. The limit widens from about 200,000 keys a second
on a node, to at most 400,000 keys, which a disk that gives 10,000 a second judges in 40 s. In the simulator, one node took a million rows a second
and then judged 16,000. Its latest row was readable 8.0 s after its acknowledgement, against 3.2 s with the narrow limit. Asking more often cannot close this. Only the narrow limit does.
The promise comes before the rate, so the wider limit is now behind `order.backlogWidening`, and off. The runs above had it at 8. [A later entry](slow-spells.md) does without it.

## Not done

A row still costs 263 bytes of writes and 5.6 to 7 µs of CPU. About 180 of those bytes are new blocks, so 5 M rows/s would need 0.9 GB/s of them.
