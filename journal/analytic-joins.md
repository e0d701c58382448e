# Wide joins, beside DuckDB

## The problem

No join of more than two tables had been timed beside another system. `winnow bench shapes` now runs TPC-H's 22 queries (scale 1, 8.7 million rows)
and the kinds of query that users had found slow, on Winnow, DuckDB 2.0, ClickHouse and PostgreSQL. In its first run, one node on four cores took 3.8 times
DuckDB's time by geometric mean. Q17 took 52 times as long, and Q9 did not end in 10 s.

The floor: decoding a packed column costs about 1 ns a row, so a query that reads four columns of `lineitem` needs 25 ms of CPU, and 6 ms on four
cores. A hash probe costs 5 to 30 ns and a shuffle 60 to 200 ns. So a plan is near the floor only if few rows reach a hash table, and none a shuffle.

All figures are from four cores of a busy shared machine, and may be off by half. CPU times are steadier than wall times.

## Decisions

**Join order: greedy and bushy, with joins onto a key first.** The old order streamed the largest table past all others, so `lineitem` met `orders`
before `customer`'s filter had thinned either. Now the pair with the fewest expected rows is joined first. There are no statistics: a filter's share is guessed
from its shape, and a join's size from the tables' keys. The first version let a join with many partners on both sides compete, at the geometric mean of its
filtered and unfiltered size. Q5 then joined suppliers to customers by nation and took 6.6 s, since the planner takes every table to have 10,000 rows at least,
and so saw 10,000 nations. Such joins now come last. Exhaustive search and sampling were not built: with key filters, a wrong order costs little.

**A small side's keys narrow scans through other joins.** They stopped at the next join, and beyond 256 values only their range was used. Now integers and times
become a bitmap, or a Bloom filter if they are sparse, which is tested before the other columns are decoded. It follows equalities to other tables. A condition
in the segment's sieve would also spare decoding the other tested columns, but would need a case in every reader of conditions. Text keys still have only lists.

**Which side runs first is guessed again as the query runs,** from the rows that earlier sides turned out to have. If a plain scan proves large, the other side is tried.
A side of up to a million rows is read whole if that costs less than shuffling the other: always on one node, hardly ever on sixty.

**Integer keys are ranked, not hashed.** After the above, hash tables of sparse keys were a third of all CPU time. A bitmap with a count for each word takes
a fifth of a byte for each value in the range, and keeps neighbours together. It is used up to 128 values for each row.

**`count(DISTINCT)` of integers groups by `value >> 6` and ORs bits.** It stays an ordinary aggregate that spills and shuffles. A set for each group as the aggregate's state
would need its own spilling, and could not split one large group. Scattered values gain nothing, and carry eight bytes more.

**An as-of join of few outer rows keeps one row for each gap between their times.** The old plan shuffled and sorted every quote. Now a range join and `max` find each gap's
last time on the holders, and a second scan fetches those rows. An operator of its own would save about ten small steps on the coordinator, which are now most of the time. It was not built.

## What each step gained

One node, best of five runs, wall ms / CPU ms. Steps 2 to 4 have `read.threads=4` and `exchange.threads=4`, where the default was two of the four cores. The first column is a median, without CPU time.

| Query | Before | 1: order and key filters | 2: key joins first, four threads | 3: ranks, bits, gaps | 4: sorted runs, exact ranges |
|---|---|---|---|---|---|
| Q1 (no join) | 173 | 162 / 346 | 127 / 274 | 64 / 266 | 67 / 258 |
| Q3 | 255 | 88 / 166 | 87 / 138 | 78 / 140 | 49 / 128 |
| Q5 | 162 | 6,647 / 7,442 | 108 / 204 | 112 / 200 | 86 / 174 |
| Q7 | 359 | 106 / 184 | 74 / 152 | 79 / 136 | 50 / 130 |
| Q9 | over 10,000 | 246 / 462 | 163 / 626 | 214 / 314 | 116 / 268 |
| Q10 | 274 | 176 / 378 | 198 / 344 | 148 / 190 | 105 / 164 |
| Q17 | 1,844 | 52 / 116 | 54 / 96 | 32 / 114 | 41 / 106 |
| Q18 | 820 | 266 / 554 | 292 / 486 | 198 / 542 | 160 / 468 |
| Q21 | 868 | 274 / 514 | 340 / 458 | 168 / 402 | 153 / 352 |
| distinct, few groups | 202 | 138 / 310 | 103 / 312 | 12 / 36 | 17 / 44 |
| as of, all fills | 404 | 375 / 810 | 287 / 778 | 210 / 450 | 155 / 350 |
| as of, by max | 300 | 276 / 616 | 185 / 538 | 102 / 310 | 74 / 204 |
| range by symbol | 170 | 172 / 350 | 96 / 342 | 57 / 152 | 51 / 144 |
| range alone | 95 | 87 / 202 | 66 / 198 | 25 / 88 | 23 / 94 |

Steps 3 and 4 each hold several changes, but a query mostly meets one of them: ranks in the TPC-H rows, bits in the distinct count, gaps in the as-of rows, and a range index that is built once in the last two.

## Beside the peers

Median ms on four cores of the busy machine, after only 200 ms of warming for each query. The peers' columns are from the second run, in their duplicate-free forms.
"After" let queries use all cores while no rows arrive (`read.threads=4`, `exchange.threads=4` do the same). A peer confirmed every answer of the later runs.

| Query | Before | After | After, 3 nodes | DuckDB | ClickHouse | Before / DuckDB then | After / DuckDB |
|---|---|---|---|---|---|---|---|
| Q1 | 173 | 131 | 176 | 61 | 248 | 3.1 | 2.1 |
| Q2 | 101 | 69 | 95 | 19 | 110 | 4.2 | 3.7 |
| Q3 | 254 | 76 | 111 | 44 | 149 | 5.5 | 1.7 |
| Q4 | 202 | 62 | 100 | 44 | 91 | 6.6 | 1.4 |
| Q5 | 162 | 109 | 193 | 55 | 176 | 3.6 | 2.0 |
| Q6 | 48 | 30 | 38 | 19 | 62 | 2.7 | 1.6 |
| Q7 | 359 | 93 | 134 | 62 | 162 | 6.6 | 1.5 |
| Q8 | 129 | 93 | 160 | 58 | 130 | 2.8 | 1.6 |
| Q9 | failed | 166 | 297 | 170 | 224 | none | 1.0 |
| Q10 | 274 | 162 | 278 | 126 | 199 | 2.3 | 1.3 |
| Q11 | 56 | 60 | 77 | 20 | 64 | 4.2 | 3.0 |
| Q12 | 72 | 54 | 94 | 35 | 84 | 1.9 | 1.5 |
| Q13 | 201 | 225 | 246 | 111 | 168 | 1.6 | 2.0 |
| Q14 | 64 | 46 | 87 | 33 | 69 | 2.1 | 1.4 |
| Q15 | 59 | 76 | 70 | 25 | 123 | 2.3 | 3.0 |
| Q16 | 100 | 101 | 118 | 96 | 82 | 1.2 | 1.1 |
| Q17 | 1,844 | 46 | 73 | 36 | 81 | 52.2 | 1.3 |
| Q18 | 820 | 388 | 201 | 214 | 153 | 3.9 | 1.8 |
| Q19 | 118 | 65 | 77 | 47 | 89 | 2.5 | 1.4 |
| Q20 | 298 | 84 | 97 | 44 | 99 | 6.4 | 1.9 |
| Q21 | 868 | 262 | 261 | 98 | 362 | 7.9 | 2.7 |
| Q22 | 225 | 66 | 68 | 48 | 66 | 3.6 | 1.4 |

The geometric mean over DuckDB's time went from 3.8 (without Q9) to 1.7, and is 2.4 with three nodes on the same cores. Over ClickHouse's it went from 1.8 to 0.8.
On a quiet machine, with queries on half the cores, it was 2.6 over DuckDB's and 0.8 over ClickHouse's. So parity with DuckDB was not reached.
Tables of under a million rows are still in their logs, where Q2 and Q11 take about half as long again, and the JVM is not fully warm.

These were written first, and not run until the above was done. Only the copying of texts that a key decides, and two small savings in planning, came later.

| Held back | 1 node | 3 nodes | DuckDB | ClickHouse | 1 node / DuckDB |
|---|---|---|---|---|---|
| basket pairs | 204 | 166 | 128 | 238 | 1.6 |
| cohorts | 212 | 124 | 107 | 168 | 2.0 |
| best brands by nation | 115 | 205 | 94 | 289 | 1.2 |
| orders off their lines | 384 | 374 | 258 | 194 | 1.5 |
| year on year | 156 | 142 | 48 | 101 | 3.2 |
| unsold stock | 182 | 175 | 79 | 95 | 2.3 |
| trade between regions | 375 | 472 | 283 | 360 | 1.3 |
| clerks and returns | 90 | 179 | 121 | 144 | 0.7 |
| words in comments | 88 | 140 | 166 | 83 | 0.5 |
| rising orders | 240 | 226 | 154 | 221 | 1.6 |
| above own least | 26 | 45 | 25 | 56 | 1.1 |
| buyers of two brands | 222 | 318 | 101 | 144 | 2.2 |
| one customer | 45 | 75 | 26 | 34 | 1.7 |
| margin by container | 1,093 | 631 | 133 | 152 | 8.2 |

Their mean is 1.65 over DuckDB's time (1.7 on three nodes; 2.1 quiet, on half the cores) and 1.2 over ClickHouse's. In the worst, a table of 400,000 rows is built again for each of five requests to the holder.

| Kind | Before | After | DuckDB | ClickHouse | PostgreSQL | After / faster of the first two |
|---|---|---|---|---|---|---|
| 600 composite keys | 18 | 12 | 18 | 70 | 7.3 | 0.69 |
| 88 composite keys | 11 | 7.3 | 16 | 45 | 1.1 | 0.45 |
| page by rising key | 9.8 | 5.5 | 7.3 | 20 | 0.3 | 0.75 |
| page by random key | 109 | 42 | 28 | 23 | 0.3 | 1.82 |
| distinct, few groups | 202 | 26 | 60 | 119 | 2,896 | 0.42 |
| distinct, few values | 53 | 32 | 42 | 43 | 1,994 | 0.76 |
| two distincts | 243 | 48 | 88 | 169 | 2,256 | 0.55 |
| as of, one fill | 21 | 18 | 8.4 | 100 | 0.2 | 2.12 |
| as of, last two fills | 23 | 19 | 111 | 83 | 0.3 | 0.23 |
| as of, all fills | 404 | 245 | 142 | 233 | 1,077 | 1.73 |
| as of, by max | 300 | 100 | 120 | 116 | 134 | 0.87 |
| range by symbol | 170 | 68 | 1,362 | 3,030 | 792 | 0.05 |
| range alone | 95 | 35 | 1,892 | 1,983 | 22 | 0.02 |
| cross join in subquery | 28 | 16 | 11 | 48 | 87 | 1.51 |
| join on OR | 21 | 21 | 20 | 74 | 164 | 1.03 |
| new since a mark | 3.1 | 1.9 | 5.7 | 6.9 | 3.1 | 0.33 |

DuckDB's "by max" is from a later run, since it first chose a nested loop and timed out. The aim was half the faster peer's time, or PostgreSQL's where that wins. Three of the sixteen meet it: few distinct groups, range by symbol, and new rows. Three more are twice as fast as both, but lose to PostgreSQL.
PostgreSQL answers from an ordered index in under a millisecond, and Winnow has none: it scans for a page of random keys, and for the last quote before one fill.

## When a guess is wrong

Ten queries were written to mislead the new plans, and run on the old and the new build, with four threads. Seven took at most 1.2 times the CPU time of the old. The others:

| Query | Old, CPU ms | New | Why |
|---|---|---|---|
| As of, for 300 outer rows that all lie early | 70 | 157 | Every later quote is still searched for a gap. The last bound could prune the scan, and does not yet. |
| As of, where a filter keeps all outer rows, as many as there are quotes | 130 | 257 | The gaps save nothing. |
| A join whose 2 million rows were guessed at 100,000, and are not summed | 237 | 433 | The broadcast table is built for each page. |

## Threads

Queries had half the cores, to leave the rest to feeds, also when there was no feed. Now they have all once the watermark has all but rested for two seconds. On one node of four cores,
Q1 went from 162 to 68 ms and Q6 from 50 to 14. All cores at all times was not tried, since feeds must keep their pace beside heavy queries.
