# Queries that were slower than in 0.5.0

The aim was that no query is a fifth slower than in 0.5.0. **It is met on one node with four cores, and missed on five cold nodes that share them.** All figures are from a busy machine: the first table's from three cores, and the others from four.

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

## Short scans

An earlier build had eight queries at 1.21 to 1.43 on a node of 8 GB with eight cores, led by Q15, Q1 and Q17. On four cores, 8 GB alone did not bring that back. Three other things showed:

- Right after a load these queries take 0.6 to 0.7 of 0.5.0's time, which still has rows in logs. On settled data they were level with it.
- The machine's speed swings. Two runs of 0.5.0 on the same folder took 22.6 and 12.7 ms for Q15. So a level query often reads as a fifth slower.
- The same load now leaves segments a fifth as large. A scan added a worker for each 262,144 rows of the segments that it had *begun*, so workers joined late.
  It now takes those segments to stand for up to four times their rows, except under a LIMIT or with a sketch.

Exact sums, a large part of Q1, also read four groups ahead now. The two changes were not timed apart, and their gain is near the noise. Here three nodes ran at once and
took each query in turn, which cancels the swings. These are times over 0.5.0's in two runs:

| | Q1 | Q2 | Q15 | Q17 | Q20 | Q22 |
|---|---|---|---|---|---|---|
| Before | 0.94, 1.00 | 1.09, 1.09 | 0.95, 1.03 | 0.89, 0.95 | 0.91, 0.93 | 0.90, 0.93 |
| After | 0.87, 0.90 | 1.14, 1.07 | 0.87, 0.98 | 0.84, 0.91 | 0.85, 0.87 | 0.91, 0.95 |

Eight cores were not timed again. A node with that many also [rehearses](rehearsal.md) after a restart, beside the first queries, in both versions.
Two other forms of the loop that tests a join's bits, a third of Q17, gained nothing.

## Long keys on a node of `256m`

`count(DISTINCT)` of the 300,000 hex texts took 1.24 to 1.34 of 0.5.0's time. Each bucket spilled a second time, on the one thread that now also scans.

| Time over 0.5.0's | These texts | 6 million integers | 6 million short texts |
|---|---|---|---|
| Buckets of 40,000 rows | 1.24 to 1.34 | 0.47 | 0.32 |
| Buckets of 10,000 | 0.55 to 0.66 | 0.84 | 0.66 |

So a lone small node gets the smaller buckets only up to 32 of them, and long keys gain nothing from it past about a million rows. Keys that are all long are also copied out at once now, which was not timed apart.

## Five cold nodes

In both versions, the compilers have 40 to 50% of the CPU while the first queries are timed, and half or more of the queries' time is in code that is not yet optimised. The compiling is spread
over 1,500 methods, none with 3% of it. Freezing has ended by then. These were tried on the shop's suite, one run each. None stands out from the noise, and none was kept.

| Option | Geometric mean over one run of 0.5.0 |
|---|---|
| None; none, with a profiler | 0.87; 1.06 |
| One scan and exchange thread a node; two | 1.05; 0.98 |
| Ten times the calls before the optimising compiler | 1.05 |
| The quick compiler sooner, and no profiling in the interpreter | 0.98 |

The [ahead-of-time cache](cold-start.md#the-ahead-of-time-cache-measured-and-not-used) had saved no compiling, and was not tried again.

## All 106 queries of `winnow bench shapes`

[The manual](figures-0.7.md#queries-beside-050) has the method and the figures. These 12 remain a fifth slower on five nodes:

| Suite | New median over old |
|---|---|
| Shop | In list 1.70, text case 1.45, like 1.39, one day 1.36, by day 1.26, substring groups 1.23, count distinct 1.22, by hour of day 1.21 |
| Others | One account 1.31, 600 composite keys 1.24, page by random key 1.22, Q14 1.21 |

Between two single runs of 0.5.0 itself, 3 to 28 queries are a fifth slower there. But every new run was slower than every old one for in list, like, by day, count distinct and one account,
so noise is unlikely to be all of it. Their cause was not found. With `--warm 60000`, an earlier build had no slower TPC-H query, and the shop's short ones were within 15%.
