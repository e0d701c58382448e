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

## Eighteen more shapes

The first 22 had been tuned to, so 18 others were added before looking. The five worst gaps were all among them: a join without an
equality (8.6 times ClickHouse's time), two unions (6.9 and 4.3), a deep `OFFSET` (4.7) and a text search (4.2). `exchange.md` and
`large-groups.md` have the changes to plans. Each cell is Winnow's and ClickHouse's median in ms, on the same 8 cores of a busy
machine, with 3 nodes. Every answer was equal. Run A came before the changes for deep offsets and unordered windows. B, C and the
small run are one build, just before bfdc240, which also has others' changes to scans and logs. In the small run all rows are still in logs.

| Query | 0.1.0 | A | B | C | D, at d45efd3 | 300,000 rows, 41 repeats |
|---|---|---|---|---|---|---|
| range count | 19 / 30 | 19 / 34 | 27 / 30 | 24 / 25 | 16 / 26 | 14 / 7 |
| product sum | 27 / 37 | 25 / 43 | 25 / 36 | 28 / 32 | 27 / 31 | 10 / 5 |
| few groups | 56 / 132 | 46 / 125 | 56 / 138 | 53 / 111 | 50 / 107 | 20 / 13 |
| by day | 24 / 31 | 20 / 31 | 23 / 31 | 23 / 31 | 23 / 26 | 6 / 5 |
| by hour of day | 35 / 18 | 32 / 17 | 28 / 20 | 23 / 20 | 19 / 16 | 6 / 5 |
| conditional sums | 50 / 41 | 41 / 40 | 72 / 43 | 48 / 38 | 45 / 34 | 15 / 7 |
| integer groups | 69 / 160 | 62 / 145 | 82 / 169 | 55 / 144 | 59 / 129 | 14 / 12 |
| text groups | 179 / 224 | 135 / 216 | 134 / 268 | 125 / 224 | 112 / 205 | 21 / 22 |
| a group a row | 225 / 151 | 190 / 181 | 242 / 187 | 211 / 173 | 207 / 167 | 21 / 19 |
| count distinct | 106 / 78 | 120 / 72 | 111 / 71 | 89 / 69 | 91 / 67 | 6 / 6 |
| distinct by group | 185 / 110 | 232 / 107 | 280 / 103 | 273 / 95 | 219 / 95 | 38 / 13 |
| like | 116 / 37 | 79 / 31 | 127 / 32 | 100 / 30 | 87 / 31 | 9 / 7 |
| substring groups | 100 / 52 | 82 / 43 | 103 / 53 | 82 / 42 | 80 / 44 | 12 / 6 |
| in list | 39 / 35 | 38 / 32 | 35 / 35 | 41 / 30 | 29 / 32 | 5 / 7 |
| top rows | 14 / 19 | 11 / 19 | 17 / 20 | 18 / 18 | 11 / 18 | 4 / 7 |
| deep offset | 99 / 138 | 83 / 117 | 106 / 121 | 105 / 117 | 82 / 121 | 8 / 10 |
| small join | 96 / 82 | 46 / 67 | 56 / 83 | 62 / 68 | 48 / 73 | 15 / 18 |
| medium join | 239 / 128 | 205 / 124 | 213 / 127 | 228 / 113 | 183 / 120 | 14 / 14 |
| breaks | 307 / 578 | 347 / 540 | 398 / 619 | 341 / 551 | 283 / 545 | 34 / 35 |
| unpaid | 240 / 179 | 240 / 142 | 278 / 212 | 244 / 157 | 197 / 146 | 23 / 18 |
| latest by key | 222 / 369 | 193 / 347 | 275 / 365 | 236 / 345 | 183 / 334 | 16 / 12 |
| running total | 36 / 85 | 95 / 79 | 141 / 78 | 91 / 79 | 74 / 77 | 11 / 7 |
| union groups | 2531 / 369 | 273 / 328 | 324 / 355 | 289 / 325 | 227 / 312 | 23 / 25 |
| union distinct | 2409 / 557 | 204 / 610 | 202 / 645 | 172 / 529 | 141 / 509 | 17 / 12 |
| except | 330 / 1475 | 306 / 1717 | 364 / 1156 | 308 / 1193 | 236 / 1206 | 21 / 34 |
| in subquery | 132 / 43 | 54 / 44 | 43 / 40 | 43 / 45 | 49 / 35 | 7 / 7 |
| selective join | 232 / 91 | 53 / 89 | 96 / 92 | 55 / 87 | 54 / 75 | 13 / 12 |
| band join | 1478 / 173 | 265 / 160 | 376 / 172 | 242 / 184 | 244 / 163 | 27 / 18 |
| rollup | 48 / 102 | 36 / 94 | 68 / 105 | 74 / 94 | 66 / 81 | 30 / 12 |
| first and last | 432 / 304 | 419 / 293 | 481 / 310 | 718 / 285 | 722 / 245 | 20 / 17 |
| text distinct | 376 / 293 | 296 / 327 | 357 / 335 | 343 / 307 | 299 / 277 | 38 / 23 |
| months | 52 / 77 | 22 / 73 | 33 / 87 | 39 / 70 | 25 / 68 | 9 / 10 |
| text case | 71 / 39 | 24 / 41 | 18 / 49 | 18 / 36 | 14 / 39 | 3 / 7 |
| casts | 59 / 31 | 32 / 38 | 42 / 34 | 44 / 30 | 38 / 29 | 6 / 6 |
| search text | 179 / 42 | 88 / 45 | 111 / 51 | 90 / 44 | 85 / 45 | 8 / 7 |
| whole running total | failed | 823 / 556 | 848 / 520 | 846 / 522 | 782 / 531 | 42 / 35 |
| share of total | not run | 223 / 111 | 59 / 115 | 46 / 100 | 56 / 93 | 19 / 14 |
| gaps | not run | 398 / 271 | 454 / 302 | 351 / 263 | 362 / 260 | 24 / 20 |
| whole sort | 396 / 84 | 268 / 72 | 156 / 79 | 147 / 77 | 139 / 69 | 30 / 10 |
| one day | 4 / 15 | 2 / 14 | 3 / 16 | 3 / 13 | 2 / 11 | 3 / 7 |

Over the 37 shapes of the first column, the geometric mean of the ratios went from 1.24 to 0.84, 0.95, 0.96 and 0.87. On 300,000 rows it is
1.19 with 41 repeats, and was 1.76 with 9 on the build of run A: much of that gap is three JVMs warming up. Some shapes got worse: `running total` and
`distinct by group` in every run, `rollup` and `first and last` in the last three. On warm, restarted nodes the latter took 395 ms;
why it takes over 700 in runs C and D was not found.

| Cause | Change |
|---|---|
| A shuffle gathered each bucket from 8 MB of held rows, missing the cache | Split a batch at a time, and collect each bucket's pieces |
| `min` and `max` of text or of a computed numeric made a column for each group | Byte arrays, and longs until one overflows |
| `CASE` of constant texts copied a text a row | It picks codes of a dictionary |
| A zone's offset, and a day's month, were computed for each row | Once for each run of rows that share them |
| A dictionary's new entries were interned one at a time | In a batch, so that their cache misses overlap |
| Probes of tables of longs mispredicted | Rounds without branches. Alone, at 20,000 to 200,000 keys: hits 7 to 27% faster, misses 28 to 34% |
| A deep `OFFSET` sorted every row | A sample suggests a range and a count confirms it |

Interning in a batch had made `distinct by group` slower. Each shuffled block has its own small dictionary, so all its 4,096 rows missed, and
each was hashed. Looking up each entry once brought it from 246 to 146 ms, on warm nodes, after run C.

Another failure: threads share a broadcast table, and seeking a NULL in it rebuilt its index. With five keys or fewer the threads would fill one
index until a probe never ended. It was found by reading, after thousands of compared queries had passed.

`LIKE` first searched a whole batch with `String.indexOf`, for its vector instructions, and then with our own
search of eight places at once. Single runs of the two (75 and 104 ms, on a machine that slowed between them) do not say which is faster.

## What is still slow

- `LIKE`, `position` and `substring`: a quarter or more is unpacking the text, which ClickHouse keeps plain.
- Shuffles cost 60 to 200 ns a row, and their profile is flat: a row's bytes are copied about ten times between scan and hash table.
- `count(DISTINCT)` beside other aggregates, and each set of a `ROLLUP`, scan again, one after another.
- A join without an equality tries all pairs, and a large one has no Bloom filter between its sides.
- A correlated `WITH` entry that is joined to itself pairs the rows of all outer values before it compares those values.
- Division of numerics takes about 120 ns a row, because each quotient has its own scale.
