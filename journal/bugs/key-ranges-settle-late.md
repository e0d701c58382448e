# Key ranges took minutes to settle on busy machines

**Found by** `winnow promises` on five nodes that shared three cores. It broke `THE_CLUSTER_RECOVERS` after `grow`, and once in `rolling_restart`.

**How it showed.** With seed 41, the split of two ranges took 112 s. With the feeds stopped, a half filled in 5 s.

| Cause | Evidence | Fix |
|---|---|---|
| A learner counted as caught up for 500 ms from the *start* of its last fetch. If fetches took longer, it never did while rows came. A split needs all its learners ready at once. | New nodes' fetches took up to 1 s. In the simulator, a learner 300 ms away never settled. | It counts for 2 s from the fetch's end, and longer on a node that is short of processor time. |
| With `index.memoryBytes=1000000`, a learner wrote a run for every 450 keys. | About 1,300 runs for each half, and 130 on disk at once | A batch that would fill over eight memtables becomes one run. |
| Each run was mapped on another thread, and ending a mapping waits for every running thread. | In stack dumps of the two new nodes, 6 of 12 index and judging threads were mapping or closing a run. | Runs under 32 KiB are read by calls. |
| A restart that outlasted `judge.replaceAfterMillis` moved the node's shards away, and balancing then made it learn others. The check sets 3 s in half of its runs, and a start took up to 45 s. | With 3 s, four of five restarts moved shards, and none was damaged or outvoted. The failed run's logs were not kept, so this is only its likely cause. | A restarting node is awaited two minutes longer, and is no straggler. |

Rows are still copied after `repair.downMillis`, restarting or not: unlike a shard, they cannot be made again.

**After.** Each ran once, on three cores of a shared machine. The share of each fix was not measured.

| `winnow promises` | Before | After |
|---|---|---|
| `--expiry --set expiry.graceMillis=2000 --faults lag,reset,lag,kill,grow --aim follower --victims one --hold 40 --rate 30000 --seed 41` | Broken, with 7.6 million rows. Two ranges split in 112 s. | Passed, with 5.3 million rows and a quieter machine. They split in turn, in 6 and 8 s. |
| `--views --amendments --faults lag,rolling_restart --hold 60 --rate 30000 --set judge.replaceAfterMillis=3000 --seed 223922015` | Not run | Passed, with 5.2 million rows. Nodes were down for 6 to 14 s, and no restart moved a shard. |

**Tests.** `JudgingTest.aLearnerWhoseFetchesAreSlowBecomesACopyWhileRowsLand`, `aRestartThatTakesAMinuteMovesNoRange` and
`aNodeThatStopsInOrderAndStaysAwayLosesItsRanges`, and `MergesTest.aCopyWithLittleMemoryCatchesUpInFewRuns`.
