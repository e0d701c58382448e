# One rule for readers

## The problem

In the rush, with all 3,000 readers active beside 1.5 M rows/s, reports took 5 to 34 s at the median while a third of the cores were idle.
A fifth of it shows on six cores: three nodes, 280,000 rows/s and 900 active readers gave medians of 10 to 23 s.

By arithmetic the work is small. Of 600 queries a second, only about one nets the current day, for half a CPU-second. The rest are
look-ups, totals, or repeats that need only the newest rows. Reading the code showed why it collapsed all the same:

- Every report waited in one queue for a seat, so a cache hit stood behind misses.
- It looked in the cache before that wait, and kept the watermark of its arrival. What others computed meanwhile was too new to use. The longer the queue, the more misses.
- Seats followed memory, and holders served the youngest work first, so all that ran crept to the end together.
- A scan that was cut short by a slow step asked for the rest in a new request, and built its join's table again.
- Scans had a quarter of a node's cores beside fast feeds, whether or not the others were idle.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Who goes next? | Stride scheduling by priority, then by the shape of the plan, charged with measured time | A deadline of arrival plus cost: under lasting overload it is the order of arrival again. Classes by cost alone: a job that falls behind on `_seq` becomes heavy, and falls further. Both were only reasoned. |
| What does a waiting query hold? | Nothing. It is unwound, and starts over at the newest watermark. | A turn for every statement before it begins: look-ups would share one lock, and a hit could not be told from a miss. |
| How many run? | One of a kind for each core, and always one of a kind that has none | Letting more in as those inside age, which is what made all time out together |
| How many threads beside feeds? | Half of the cores, and more while steps get 85% of their time on a core | Thresholds on the rate of rows, as before. Nice values, which starved the scans. |
| How do equal queries share? | One run at a time; those for whom it is too old share the next | Joining a run midway, which needs its rows kept from the start |
| How do top groups follow new rows? | Keep the groups that were made, and counters of the new rows alone | Raising one bound by each update's largest counter: by arithmetic the slack lasts three updates. Keeping all counters: 2 to 16 MB an entry. |

Unwinding costs a query at most its binding and its quick reads once more, and only when the turns are full.

## Figures

The rush, five nodes on 32 cores, three runs each in turn with 0.5.0, in seconds. The host took some of the processor, given as the seconds that
the machine's cores waited in a run.

| Code | Cores waited | Held | p50 of R2, R3 and R5 | p99 of R2 | p99 of R3 | p99 of R5 |
|---|---|---|---|---|---|---|
| 0.5.0 | 2 to 56 | 0 of 3 | 6 to 28 | 29 to 49 | 50 to 54 | 21 to 35 |
| d481571e | 1 to 3 | 3 of 3 | 0.01 to 0.02 | 1.3 to 2.7 | 3.7 to 4.5 | 3.5 to 4.8 |
| 0.5.0, again | 66 to 457 | 0 of 3 | 14 to 34 | 42 to 51 | 51 to 56 | 26 to 43 |
| acf9271b | 67 to 578 | **0 of 3** | 0.01 to 0.7 | 2.3 to 5.6 | 6.9 to 15 | 6.2 to 14 |
| 0.5.0, a third time | 2 to 4 | 0 of 3 | 12 to 27 | 45 to 48 | 49 to 53 | 26 to 33 |
| 7352f496 | 2 to 4 | **2 of 3** | 0.01 to 0.02 | 1.9 to 2.8 | 4.4 to 6.8 | 4.9 to 5.9 |

In the worst run the feeds were late too. The last set is somewhat worse than the first on as quiet a host. The cause was not traced. One suspect is that
reads count as quick up to 100 ms, where the first set had 25. No report was late in the last quarter of any of the nine runs, where R3's p99 was 0.3 to 0.6 s.

`winnow bench --rate 3M --keys random --rows 120M`, in M rows/s, with the seconds that the cores waited:

| Set | 0.5.0 | New | Medians |
|---|---|---|---|
| 59762089 | 2.31 (140), 2.75 (19), 2.81 (14) | 2.35 (139), 2.72 (33), 2.20 (195) | 0.86 |
| 7352f496 | 2.42 (12), 2.62 (0), 2.47 (1) | 2.99 (1), 2.99 (2), 2.99 (1), all held | 1.21 |

Forty nodes of 1 GB on 32 cores, unpaced for 60 s from cold, three runs each in turn:

| Code | M rows/s | Latest row for the tail, s | R3's p50, s | R5's p50, s |
|---|---|---|---|---|
| 0.5.0 | 0.91, 0.97, 0.76 | 1.4, 1.5, 2.2 | 4.1, 10.7, 15.5 | 0.7, 1.1, 2.1 |
| 3d8271cb | 1.13, 1.07, 0.92 | 1.3, 1.0, 1.2 | 0.6, 2.2, 11.1 | 0.7, 0.5, 1.8 |

The parts went in together, so the rush does not tell them apart. Each of these cases leans on one, on three nodes with three or four cores:

| Part | Case | 0.5.0 | Now |
|---|---|---|---|
| Sharing | 300 askers of a new report, CPU against one coming early | 26 times | 0.6 to 0.8 |
| A few at a time | 300 joins with a timeout of 10 s | None answered | 155; one after another, 143 |
| Starting over | 3,000 cheap joins | 1,474 refused | None |
| Going on with a morsel | A join with a side of 400,000 rows, against one with the whole table | Over twice the time | 0.4 |

A high-priority report beside 100 heavy queries, three nodes on 22 cores, as a multiple of its 45 or 70 ms alone:

| | Scan beside scans | Scan beside shuffles | Shuffle beside scans | Shuffle beside shuffles |
|---|---|---|---|---|
| Weights alone | 2.8 | 1.4 | 9.3 | 2.5 |
| Steps end early for it, and do not count against its cores | 2.0 | 1.3 | 5.6 | 1.8 |

## Wrong guesses

- The first askers of a new report took large turns. Once it had proved quick, later ones passed them for 13 s. A waiting read now looks at its kind's cost again.
- Queries of one shape were taken to cost the same. A short one [waited without limit](../docs/internals/scheduling.md#turns) behind long ones that differed in a constant.
- Removing `ReportPacer` failed a simulated overload, and the reports [were not the cause](self-clocked-appends.md).

## The first seconds

All that is late comes at the start, when the machine is full. In about the first five seconds after an unpaced load, one node's threads used:

| Scans | Sessions | Optimising compiler | Freezing, copying and merges | Collector | Judging |
|---|---|---|---|---|---|
| 9.4 s | 4.9 s | 3.8 s | 2.8 s | 1.9 s | 1.4 s |

So empty caches cost most: twenty days are netted at once, and hashing their keys is the largest frame. R5 is cheap, but cold it counts as large,
and then has only a turn or two. On six cores the compiler took twice what the scans did.

## Why R5 was late

Rushes of 10 to 16 s show only the start, so their p99 is near the worst wait. Three or four runs each, in seconds:

| Change, each on top of the last | p99 of R3 | p99 of R5 |
|---|---|---|
| None (21b729a4) | 3.9 to 8.0 | 5.1 to 6.4 |
| A kind that comes late gets an equal part of the turns (24101062, with other work) | 4.9 to 8.0 | 5.2 to 6.7 |
| Cheaper totals (093f98d8, with other work) | 4.1 to 7.5 | 4.9 to 9.4 |
| [A first netting at half the cost](row-store.md) (d6dfabee) | 2.8 to 4.3 | 4.0 to 4.3 |
| The same a little later, logging each read | 4.0 to 6.9 | 5.0 to 5.8 |
| Eight scan threads, fixed (not kept) | 3.4 to 4.4 | 4.2 to 4.3 |
| **Enough threads to get half of the cores** | 2.9 to 3.6 | 3.5 to 4.6 |

So the guess that R5 lacked turns was wrong: more turns only moved its wait to the holders. The log of reads showed that an R5 costs 250 ms of
processor time in the first second, and 25 to 30 ms after the sixth. Ninety come each second. Meanwhile the compilers took 7 to 9 of the 32 cores, and
scans got 8 to 11, though they had a right to 16: fifteen threads that wait for cores do not get fifteen cores. The number of threads now allows for that.
It costs look-ups, whose p99 over those seconds rose from 50 to 85 ms, with outliers, to 95 to 170.

Later sets with that rule had R5 at 3.5 to 5.8 s, and in three runs of fifteen the **feeds** were late. Four runs were traced, none of them late, with a
worst wait of 3.4 to 4.4 s. In three the shared disk took 8 to 23 ms for a write during the first 3 to 5 s, while the load's backlog was written. A
slow statement then waited about 350 ms for its numbers, and 220 ms for the verdicts ahead of it. The heaviest feed awaits 50,000 rows at a time, and
needs a cycle under 200 ms. Whether the added scan threads make this worse was not measured.

At 8a5d7362 the whole rush was held in two runs of three. Readers held in all three, and one had 99.82% of its rows in time. At 3 M rows/s, 0.5.0
achieved 2.35, 2.99 and 2.98, and this code in turn 2.98, 2.90 and 2.49. On a busier host it achieved 2.61, 2.79 and 2.75, and with
`order.backlogKeys=300000` 2.45, 2.99 and 2.30. So the wait for verdicts is not what caps that rate.

## Not done

- The rush has no slack at its start. [A later entry](feeds-on-a-full-disk-queue.md) takes that up.
- Aggregates of over 6 MB are not kept.
- A report of several scans is several kinds on a holder, and so gets more than one share there.
- If every copy of some rows is down, a herd of shuffles is refused only a few at a time.
