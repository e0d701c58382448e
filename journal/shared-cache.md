# Nodes share their caches of reports

Each node cached only the reports that it had coordinated. With readers spread over N nodes, one report could be computed N times.

| Option | Verdict |
|---|---|
| A cache on each node alone, as in 0.2.0 | Replaced. |
| **One of a few members also keeps each plan's answer, and the others ask it** | Chosen, in 3b77acf. [Reading](../docs/internals/reading.md) has the rules. |

**No comparison of this change alone was kept.** These figures are from runs before and after it, with other changes between:

| | 0.2.0 | 0.3.0 |
|---|---|---|
| R3's median on 600 nodes with kills, ms | 254 | 47 |
| R3's p99 in the main job, `venue` keys, ms | 195, 218 | 188, 179, 192 |

That fits a cache that is hit more often while a miss costs what it did. The promise check reads with the cache on and off, and its
tenants ask two nodes about a table that was dropped and made again.
