# Other query shapes, beside ClickHouse

## The problem

The five reports say little about joins, windows or text. `winnow bench shapes --nodes 3` runs 22 other
queries on a shop's tables (10 million orders and payments, 1 million customers), and compares every
answer with ClickHouse's. ClickHouse has one merged `MergeTree` part and does no deduplication. Both
sides had the same 9 cores of a busy shared machine, with caches off. The figures are medians of 3
runs after 2 untimed ones, so the JVMs are barely warm, and ClickHouse's own column shows the noise.

| Query, ms | Winnow at 5022873 | ClickHouse | Winnow at 5096398 | ClickHouse |
|---|---|---|---|---|
| range count | 57 | 36 | 44 | 31 |
| product sum | 81 | 39 | 49 | 46 |
| few groups | 126 | 146 | 84 | 138 |
| by day | 63 | 35 | 33 | 53 |
| by hour of day | 112 | 23 | 61 | 34 |
| conditional sums | 96 | 49 | 92 | 57 |
| integer groups | 127 | 235 | 76 | 167 |
| text groups | 316 | 290 | 203 | 331 |
| a group a row | 583 | 313 | 279 | 186 |
| count distinct | 185 | 105 | 192 | 151 |
| distinct by group | 431 | 168 | 415 | 200 |
| like | 213 | 43 | 159 | 53 |
| substring groups | 159 | 60 | 127 | 77 |
| in list | 71 | 45 | 44 | 48 |
| top rows | 32 | 31 | 23 | 34 |
| deep offset | 186 | 198 | 161 | 171 |
| small join | 196 | 110 | 91 | 118 |
| medium join | 320 | 226 | 390 | 264 |
| breaks | 572 | 1084 | 504 | 880 |
| unpaid | 431 | 248 | 371 | 241 |
| latest by key | 485 | 514 | 359 | 497 |
| running total | 69 | 108 | 44 | 153 |

All answers were equal in both runs. The first had a profiler on for part of the time, and the scan also
became faster between the two.

## What the profiles showed

CPU time for each row, on one node with 4 million orders. The machine's load fell between the first and
last measurements, so changes of less than 2x prove little.

| Query | Before, ns | Cause | Change | After, ns |
|---|---|---|---|---|
| count distinct | 97 | 63% in hash probes | Keys in a narrow range index an array (`Grid`) | 36 |
| small join | 106 | 34% in hash probes | The same | 47 |
| by hour of day | 53 | `extract` gives a numeric, and such keys were interned as bytes | Small numerics are longs | 18 |
| `round(a * b, 2)` | 84 | A BigDecimal for each row | Rounding on longs | 16 |
| numeric to float | 135 | The same | One division, when both operands are exact | 26 |
| like | 172 | A byte at a time | The first and last byte are sought 8 places at once | 132 |
| in list | 37 to 55 | Unpredictable probes of a tiny table | Up to 16 longs are each compared | 11 |
| a group a row | 301 | Partial groups that saved nothing | Rows are shuffled as they are | 95 |

A wrong guess: buckets of 64,000 rows, to keep a join's table in cache, against 400,000. `breaks` went from
324 to 303 ns, within the noise, and `medium join` from 109 to 183. Buckets are now 200,000 rows.

## What is still slow

- `LIKE '%x%'` and `substring` keys: segments unpack the text, and it is then searched row by row. One
  search over a whole batch's bytes was not tried.
- `count(DISTINCT)` beside other aggregates scans twice.
- A join whose smaller side is over 65,536 rows shuffles both sides. There is no Bloom filter between them.
- Division of numerics takes about 180 ns a row, because each quotient has its own scale.
