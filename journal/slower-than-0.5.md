# Queries that were slower than in 0.5.0

The aim was that no query is a fifth slower than in 0.5.0. **It is met only on one node with three cores.** All figures are from a busy machine, on three cores unless stated.

## Causes

| Case | Cause | Change | 0.5.0, ms | Before | After |
|---|---|---|---|---|---|
| 300,000 texts of 96 hex digits, `256m` | `Long.expand` is a loop without the optimising compiler, and a scan asked for a block's slices row by row | Passes over an array, which "before" has already. One request for dense rows, and whole blocks read whole. | 32 to 48 | 66 to 68 | 33 to 39 |
| The same on 2 GB | | Also vector unpacking | 11 to 13 | 28 to 34 | 13 to 16 |
| `DISTINCT` of 120 texts with few values each | Buckets were counted in rows, so each had 200 MB and spilled | A wide row counts for several | 620 to 690 | 1,370 to 1,620 | 470 to 550 |
| The same with many values | | | 2,470 to 2,850 | 1,060 to 1,090 | 450 to 600 |
| An anti join of 5 million integers, five nodes | In 90 buckets the keys lay too far apart for `RankedKeys` | Joins by integers get buckets of 200,000 rows. Other buckets double, to 24,000 rows for each node. | 229 | 190 to 294 | 109 to 128 |

A quarter of Q19's CPU on five nodes went to compiling its conditions anew for each step, mostly to copying expressions just to list their operands. That copy is gone. It was not timed apart.
Filling in long values 24 KB at a time showed no gain by itself.

Making a small side spill at `exec.spillBytes` would have eased its test, but one case of `LargeJoinsTest` then took 167 s, where the others take 8.

## All 106 queries of `winnow bench shapes`

The builds alternated, with `--rows 5M --trades 10M --warm 8000`, and half those trades on five nodes. A ratio is the new median over the old.

| Nodes | Runs of each | Suites' geometric means | Queries at 1.2 or more |
|---|---|---|---|
| One of 2 GB | 2 | 0.34 to 0.65 | None. In the worse runs, Q15 had 1.3 and a query of 2 ms 1.4. |
| One of 8 GB on eight cores | 3; 1 of kinds and reconciliation | 0.27 to 0.96 | Q15 1.43, Q1 1.37, Q17 1.36, Q2 1.34, Q22 1.24, text groups 1.23, Q20 and words in comments 1.21 |
| Five of 2 GB | 2; 1 new of kinds | 0.74 to 1.12 | 38, up to 2.3 |
| The same, TPC-H alone, with `--warm 60000` | 1 | 0.66 | None. Q13 had 0.90, Q15 0.99 and Q19 0.38. |

Five cold nodes on three cores are timed while they still compile, and one build's runs differ twofold. During the shop's short queries the optimising compiler
had 33% of the CPU, against 22% in 0.5.0. After a minute, those queries were within 15% of each other. The cause on eight cores has not been sought.
