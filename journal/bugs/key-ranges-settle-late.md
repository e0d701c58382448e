# Key ranges took minutes to settle on busy machines

**Found by** `winnow promises` on five nodes that shared three cores. It broke `THE_CLUSTER_RECOVERS` after `grow`, and once in `rolling_restart`.

**How it showed.** With seed 41, the split of two ranges took 112 s. With the feeds stopped, a half filled in 5 s.

| Cause | Evidence | Fix |
|---|---|---|
| A learner counted as caught up for 500 ms from the *start* of its last fetch. If fetches took longer, it never did while rows came. A split needs all its learners ready at once. | New nodes' fetches took up to 1 s. In the simulator, a learner 300 ms away never settled. | It counts for 2 s from the fetch's end, and longer on a node that is short of processor time. |
| With `index.memoryBytes=1000000`, a learner wrote a run for every 450 keys. | About 1,300 runs for each half, and 130 on disk at once | A batch that would fill over eight memtables becomes one run. |
| Each run was mapped on another thread, and ending a mapping waits for every running thread. | In stack dumps of the two new nodes, 6 of 12 index and judging threads were mapping or closing a run. | Runs under 32 KiB are read by calls. |
| A restart that outlasted `judge.replaceAfterMillis` moved the node's shards away, and balancing then made it learn others. The check sets 3 s in half of its runs, and a start took up to 45 s. | The logs of the failed `rolling_restart` were not kept, so this is the likely cause only. | A restarting node is awaited two minutes longer, and is no straggler. |

Rows are still copied after `repair.downMillis`, restarting or not: unlike a shard, they cannot be made again.

**Tests.** `JudgingTest.aLearnerWhoseFetchesAreSlowBecomesACopyWhileRowsLand`, `aRestartThatTakesAMinuteMovesNoRange` and
`aNodeThatStopsInOrderAndStaysAwayLosesItsRanges`, and `MergesTest.aCopyWithLittleMemoryCatchesUpInFewRuns`.
