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
