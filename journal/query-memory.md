# One budget, and queries that take turns

## The problem

Five scripts each ended a 2 GB node or froze it: a top-ten report with 3 kB texts, `regexp_count` over large values, unclosed prepared
statements, a backtracking pattern, and as many long joins as cores. The heap's shares added up to about 120%, only operators' tables
were counted, and only a few loops looked for a cancel.

## Options

| Option | Verdict |
|---|---|
| A reservation and a flag passed to each place that allocates or loops | Not built. The places lie in every layer, and each new function would have to remember both. |
| A task bound to the thread (`Effort`), asked by the few builders that all values grow through | Chosen. It covers functions that nobody thought of. Its price is a high-water mark, which counts too much. |
| A lower priority for query threads | Not built. Virtual threads share their carriers with logins, and a starved thread delays every collection. |
| Turns on the cores, where a place lapses when its thread blocks | Chosen. No wait has to give its core back. |
| A regular expression engine of linear time | Not built. It would lack back references and look-arounds. |

## What went wrong on the way

- **A concurrent collection as the last defence.** Each request restarted marking before the mixed collections could run. The heap stood
  at 1,200 MB with 393 MB live, and cancels took up to 24 s. A full collection, and only when the old generation is full, replaced it.
  Counting the young generation too had caused eight needless ones in ten minutes, and an election.
- **Waiting while holding.** Dozens of scans each held a few megabytes and waited for more, until they timed out. Now one query at a time
  may use the upper part of the pool for something big.
- **Checking in `charAt`.** `(|)` sixty times over backtracks without reading. An empty look-ahead now stands before whatever can match nothing.
- **Counting waits as work.** A reader that follows `_seq` came to need a seat, and queued behind reports.

## Results

The machine was shared, with a load average of 200 to 1,000 on 32 cores, so the times are far above a quiet machine's. Three nodes of 2 GB
shared eight of those cores. `winnow storm` ran 300 readers for ten minutes. Most of its queries cannot finish in their time.

| | Seed 3, an earlier commit | Seed 6 |
|---|---|---|
| Nodes that died | 0 | 0 |
| Promises broken | none | **one row was readable only after 8.4 s** |
| Answered; refused with `53200`; timed out | 632; 1,033; 5,529 | 616; 1,010; 5,361 |
| Acknowledged to readable: p50, p99, most | 95, 718, 3,392 ms | 159, 1,493, 8,380 ms |
| Timeout to stopped: p50, p99, most | 17, 603, 2,890 ms | 26, 884, 2,232 ms |

The late row was one look-up that took all that time. Its cause was not traced; collections paused nodes for up to 1.2 s in that run.

126 ordinary reports at once on 1.2 million rows were all answered, in 29 s, as were 27 on nodes of 256m. The storm at first still killed nodes of 256m; the last section has the causes.

CPU milliseconds for a query on a million rows, one node, the best of three in one run each:

| | 0.3.0 | Now |
|---|---|---|
| Sum of products by symbol | 74 | 75 |
| `LIKE` | 69 | 67 |
| Text functions by group | 120 | 120 |
| A regular expression with a group | 850 | 1,320 |
| Top 100 accounts | 134 | 108 |
| Look-up by key | 1.05 | 1.17 |

## Nodes of 256m

150 readers killed all three nodes within half a minute. The guess had been pages of 7 MB rows, which were counted only once their reader took
them. The heap dumps showed other causes first.

| Found by | Cause | Change |
|---|---|---|
| Two dumps | `replace` grew its builder before it reserved, and holds four or five copies of its text where two were counted. The one query that may overdraw had 39 MB of a 96 MB heap. | It reserves first, and twice as much. An overdraft needs that room to be really free. |
| The third | Freezing read sixteen huge rows blind, beside such a query. | It reads a block at a time. |
| Twelve readers of 6 MB rows | Each connection kept its last batch while it waited for the next. | It lets go first. |
| Reading | Wide pages from all holders could arrive together. | Those that cannot be taken at once are dropped, and read again under a permit. |

Reserving a wide page before asking for it was not built: the coordinator would hold the room that a holder on the same node needs to make it.
With the check of the real heap and the permits alone, three storms (seeds 1 to 3, 40 to 50 s) killed no node.

Ordinary reports were also refused on such nodes. The one refusal on 150 nodes left no message, so 34 nodes stood in, and showed two. A shuffle
did not wait for the few kilobytes of its plan. And turns kept their tables while they waited for room for their pages, as the coordinator kept
every page of a sketch. A wait now also goes on while others free memory. Later a query on an idle node stood for minutes: it had leaked its own
reservations, and waited 10 s for each batch. An operator no longer waits for what only its own query holds.

Twelve nettings at once on those 34 nodes were still refused now and then. The favoured query had filled the pool so far that it could not get its own
next 40 kB. It now leaves room unless its value is huge, and may use that room itself. A relay's pages had not been counted at all. With both mended, 48 of 48 were answered.
