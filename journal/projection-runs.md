# A projection's runs are ordered by day, merged eight at a time, and searched by bounds

A view by day, account and symbol cost 1.6 µs a row, and one account's day read the whole day. Its top 100 added up all of the day's millions of groups.
Keepers were now to get a hundred small runs a second, and to answer at each of their watermarks. [The manual](../docs/internals/projections.md#how-it-works) has the design.

## Figures

`winnow bench runs --rows 20M --seed 7` is one keeper on one thread: the benchmark's trades with text keys, in steps of 15,000 rows at a simulated 1.5 million a second.
Holders have added nothing up, and no network is used. An *open* day gets three steps between any two reads. A *closed* one has had no rows for a minute.
0.7.0's classes ran the same program. Its 1.6 µs also included the scan and the shuffle.

These are ranges of three runs, three programs at a time on four cores of a machine with a load of 60 to 100. So times are high, and those of reads include the compilers' start.
The cost of a row is the thread's CPU time. A read's time is the median of 60, or of 3 for 0.7.0.

| By day, account and symbol | 0.7.0 | Now |
|---|---|---|
| ns a row to sort a step; to merge | 309 to 336; 550 to 609 | 146 to 166; 277 to 297 |
| Groups that merges read, for each row | 2.96 | 2.1 |
| Bytes a stored row, closed | 24.8 | 18.0 |
| One account's day in ms, open; closed | 1,460 to 1,662; 1,140 to 1,196 | 0.8 to 1.2; 0.24 to 0.33 |
| The top 100 of 6.3 million groups in ms, open; closed | 1,567 to 1,704; 1,102 to 1,254 | 18 to 19; 0.44 to 0.63 |
| The first such read, open; closed | About the same | 440 to 532; 146 to 180 |
| By day and symbol, ns a row in all | 301 to 342 | 127 to 142 |
| By account, likewise | 380 to 394 | 137 to 156 |

Each change was then switched off alone:

| Without | ns a row to sort; to merge | Top 100 of the open day, mean ms | Other |
|---|---|---|---|
| (With all) | 146 to 166; 277 to 297 | 30 to 34 | |
| Runs in memory | 234 to 261; 339 to 380 | 35 to 41 | |
| Merging eight at a time (three) | 148 to 159; 404 to 447 | 27 to 31 | 3.35 groups a row. The median top is 9 to 12 ms. |
| Merging sorted stretches (sorting them anew) | 154 to 162; 312 to 339 | 35 to 42 | |
| Moving short texts as words | 158 to 170; 294 to 321 | 32 to 35 | Within the noise |
| Packing texts in files | 154 to 166; 257 to 284 | 32 to 38 | 25.6 bytes a row |
| Merges that readers call for | 151 to 165; 282 to 303 | 33 to 41 | Layers now do most of their work |
| Remembering rows and answers | 154 to 168; 279 to 301 | 69 to 71 | A closed day takes 1.8 to 2.0 ms |
| (With all, a day of 5 million rows) | 216 to 219; 299 to 307 | 44 to 49 | |
| Layers | 216 to 225; 443 to 468 | 130 to 138 | 2.9 groups a row, against 2.0 |
| Bounding the highest groups one by one | 208 to 228; 321 to 341 | 110 to 125 | |

Sorting by digits, merging from both ends, using arrays again and making rows in the size of blocks were timed only together. They saved about an eighth, in two runs.

## The roofline

A stored row has about 50 bytes in memory. Sorting it takes two hashes of short text, six passes over 12 bytes, and one scattered copy: about 35 ns on a core of 3 GHz.
Merging takes three levels of comparisons, two copies, a check of its keys, and for a file one packing and unpacking: about 35 ns again. With two merges a row, that is about 100 ns.
This is an estimate. A prototype with integer keys, steps of 300,000 rows and no file below 64 steps took 130.

**It is not reached.** The profile is flat: nothing has over a tenth of a merge. Each merge still joins its pieces into one batch before it orders them, and so copies each row several times.
Short texts held as words would remove most of that, but would be a second form of every loop.

## Choices

| Choice | Why, and what else was weighed |
|---|---|
| A position has 16 bits of day, 22 of the leading key's hash and 24 of all keys' | One layout for all, so a run needs no definition to list its days. An account's 8,000 symbols have about two collisions, so keys are compared in bulk, and by type only where bits differ. |
| Positions are stored | Hashing the keys again would save about 5 of 18 bytes. But bounds and look-ups would then decode keys that they now leave alone. |
| A plain timestamp is no time key | A look-up of one value would read its whole day. |
| Runs in memory are not packed | Packing would fit three times as many, and cost most of what runs in memory gain. |
| Replaced runs stay for 10 s, as a cache | A reader tiles its watermark with the longest that fit. They go first when memory is short, and the reader then scans the gap. No run holds `_seq`. |
| Durable runs merge only with each other | A projection of one group would else be synced after every eighth step. The rest become one durable run at the age of 10 s. |
| Readers' work calls for merges | Eight at a time suits feeds, and two suits readers. Each read charges its runs, and they are merged once that is twice the merge's cost. |
| A run stops at 32 million groups, and at an eighth of the stack's numbers or 64 million | Expiry then makes at most that much anew, and a look-up opens 8 to 32 old runs. Keeping each merge's parts too would allow finer steps, for a copy on disk at each level. |

## Top groups

Bounds are made when a query first needs them, from the positions and one state, and are kept in memory. Storing them with each run would cost every merge for each state and direction,
though nearly none is ever asked for. The price is the first read of a day after a restart or a merge, which grows with the day's groups.

The first guess was that bounds for each run would do. They did for a closed day. But a block's bound is about its largest single trade, whatever the run's size,
so ten runs add up to more than the hundredth group of a day of 5 million rows. The search then read everything, and more slowly than a plain read.

| Tried, on an open day and a busy machine | Result |
|---|---|
| Bounds for each run, and no more | Median 379 ms at 5 million rows, 73 at 30 million |
| Readers' work calls for merges | 41 and 43 ms. At 5 million, merges read 2.8 groups a row in place of 1.5. |
| 1,024 leaders in place of 4,096; 16,384; four times as many in small runs | The first, with half as many in small runs, is up to three times as slow. The others differ by less than the noise. |
| A run's rows at the positions that were last wanted are remembered | Kept: see the table above. The same few thousand groups are candidates each time, and each had opened a block in each run. |
| Several runs are bounded as one layer when the search would be wide | Kept: see above. It was a real node that showed the need, where a day lay in many runs of equal size. |
| Layers also when over 2 or 8 times the wanted number of positions are candidates | No gain |

Negative shares lower no bound, since two groups may share a position. A sum of `latest` can become NULL though no run has a NULL, so where NULLs come first, any row with more rows than values is a candidate.
The search declines a plan that could fail on a group which it leaves out, such as one that divides by a key. It gives up if over 4,096 groups tie, or a value does not fit a long.

Not done: the top groups of several days together, which are added up by the coordinator, and an order by an expression of several states.
For a day of a few thousand groups in several runs, the search is no faster than reading all, and before it is compiled it is slower.

## Memory

The share was 0.5% of the heap, which at `2g` would have held the answers for about 33 days of the benchmark's 80. It is now 1.5%, and the key index has 21% in place of 22. What that costs the index was not measured.

## Where it meets other features

| Event | What happens |
|---|---|
| Amendments | Later runs hold differences, which may be negative or zero. Only a chain from the start drops empty groups. |
| Expiry, swaps, changed columns, restore | Runs never change. What is remembered is named by the runs themselves, so it cannot outlive them. |
| The past | A search runs on the runs of that watermark, a gap's included. |
| Rights, closing | A keeper sees neither. |
| A full disk | Runs stay in memory while they fit. Then the step fails, and readers scan. |
| A wrong clock | Ages are by the monotonic clock, and decide only when to merge or forget. |
| A half-upgraded cluster | No keeper is asked below level 3. A run's name includes the release, so another release deletes it. |

`RunStackTest` and `TopSearchTest` compare with a plain aggregate on seeded rows, and `TopOfViewTest` with the scan. Of four faults that were put in on purpose, one went unnoticed, that of the NULL sum, and got its own test.
