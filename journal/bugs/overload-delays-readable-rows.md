# Overload kept acknowledged rows unreadable for over 5 s

**Found by** the reviewer and a developer (models), in the simulator and in the record of the run on 495 machines.

**How it showed.** No node was faulty. Small statements were readable 6.5 s after their acknowledgement when a flood of large ones began on 45 slow nodes, and after 10.6 s under
[a slow leader](slow-leader-delays-readable-rows.md). On a node that judged 2,000 keys a second, 30,000 keys were acknowledged at once and readable after 15 s.

**Cause.** Rows were acknowledged on a forecast: that each node judges 10,000 keys a second, and that nothing else holds a round up. A wait that outlasted the forecast was taken for a fault, and ended.
In a flood, each writer also sent all that its window allowed, and a round's messages waited behind those appends.

**Fix.**

- Above 16 nodes, every write is acknowledged once it is readable.
- Up to 16, a write is answered early only behind a tenth as many keys as before, and only if this node's verdicts have lately come within a second.
- The wait ends after 10 s only if a node is down or there is no leader. Otherwise it lasts a minute or more. It always ends in an acknowledgement, since the rows are stored.
- Above 16 nodes, a writer's window starts at 512 KiB, and widens as rows are numbered in time.

**Tests.** `StatementFloodTest.aFloodOfLargeStatements…` and `SlowLeaderTest.aLeaderOnAStillSlowerCore…`, and `BacklogTest`. The first two now run all eight seeds, where they stopped at the first failure.

**Attempts.** With the first three parts alone, the flood still stopped the watermark for 5.3 s with two seeds of eight, and for 5.4 s with a first window of 1 MiB. Now it is 3.9 s at worst, over 16 seeds.
A twentieth of the keys took 106 entries a second for 100,000 rows a second on five nodes, where `SmallStatementsTest` allows under 100.

**Cost.** On 120 simulated nodes, a small statement is acknowledged after 217 ms at the median, where 0.6.0 took 17. It is readable 9 ms later, not 170.
A connection that awaits each statement is that much slower there. Three real nodes on three busy cores loaded 195,000 rows a second against 209,000, in one run each, which is within the noise.
The top rate of a quiet machine was not measured, and probably falls.

**The rest.** That fix left two forecasts in clusters of up to 16 nodes: for a node's only feed, and for small writes. Only tests of speed had demanded them, and no promise.
Now every write is acknowledged once it is readable. The estimates went, with `order.backlogWidening`, the leader's early news of verdicts, and the rounds of 80 ms that every writer would now wait for.
`BacklogTest.aLoneFeedThatTurns…` and `aSmallStatementJustBefore…` failed before.

| On five simulated nodes | Earlier limit of `SmallStatementsTest` | Now |
|---|---|---|
| A single row, among 200 feeds | 11.1 ms | 28 ms |
| Their rounds a second | 30 | 87 |
| 50 rows, among 400 feeds | 18 ms | 32 ms |

**Cost of both fixes on the main job,** measured as below, with all others up to 2008c165. 0.6.0 stored 2.35, 2.89 and 2.96 million rows a second, and held the rate twice. This build stored 2.67, 2.76 and 2.58 million,
and never held it. The longest time from acknowledged to readable was 609 ms for 0.6.0, and 119 ms for this build.

**Cost of the first fix on the main job.** `winnow bench --rate 3M --keys random --rows 90M` on 32 cores, three times each in turn, with all other fixes up to 07b24d1c. Every answer was right.

| | Million rows a second | Processor seconds | Rate held |
|---|---|---|---|
| 0.6.0 | 2.41, 2.92, 2.91 | 973, 889, 888 | 2 of 3 |
| Mended | 2.64, 2.98, 2.99 | 918, 903, 900 | 2 of 3 |

The tester of these fixes (a model) found that a POST during a rebuild of the key index was answered after 15.5 s, when its rows were readable, and on 0.6.0 after 5.7 s. The manual had promised the 5 s. The later answer was kept, since the earlier one acknowledges rows that stay unreadable.
