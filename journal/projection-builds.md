# Making a projection takes one read where segments are small, and many nodes where groups are many

Two runs showed that making projections was too slow. [A cold cluster](cold-reports.md) with 10,000 small segments served its reports only after 35 to 43 s.
And on machines of one core, netting caught up at 0.4 to 0.85 million rows a second on its one keeper, while 59 others were idle. At full size that is 12 to 26 minutes even with 64 slices.

Unless it says otherwise, a figure here is from one profiled run on four cores of a busy machine, which is about twice as slow as an idle one.

## Where the time went

Three cold nodes of 1 GB made the benchmark's four projections of 20 million rows in 10,000 segments, with no feeds or readers. The least is an estimate, for warm code on idle cores.

| CPU-s | Before | With the first change below | With all | The least |
|---|---|---|---|---|
| Holders: opening and reading segments, and handing out the work | 48 | 59 in all | 22 | 4 |
| Hash tables | 17, on holders | | 7, on the keeper | 1 |
| The keeper's sorting and merging | 21 | 14 | 21 | 2 |
| The collector's pauses | 9 | 9 | 5 | |
| Until all were made, s | 41 | 35 | 25 | |

The compilers took 40 to 47 more. A fifth of the scans' time was in the kernel, and as much in code that was not yet optimised. The keeper allocated 580 bytes for each row.

## The keeper's sort

A piece of 4 million rows made up to 140 drafts, which were merged 64 at a time, so each group was written three times. Each page of a merge opened a block of every draft anew.
And whenever queries held two fifths of the pool, a draft went through the general sort. Now a merge keeps each run's open block, takes as many drafts as that memory allows, and the quick sort may use three quarters of the pool.
The three were timed only together. Drafts keep their names, since hundreds of nameless files would each need a descriptor.

## One read for several projections

| Option | Outcome |
|---|---|
| Holders compute all projections in one pass | A new kind of fragment, page and relay merge. Netting's hash table stays, which hardly shrinks a page. Not built. |
| The small ones are added up from netting's pages | Only for equal conditions and nested keys, and netting's calls are not theirs. Not built. |
| The segments' totals | R1 and R5 already used them. For 2,000 rows they cost about as much as the rows. |
| **Holders send rows, and the keeper groups them, as in a shared step** | No new message. Any conditions and keys, and an error stops only its own projection. |

[An earlier estimate](projections.md#not-built) said that under a third could be shared. It took only the opening for shared, but each pass also paid for each column's index, each dictionary, and the scheduling of each morsel.

It is used only where the mean segment times the machines is under 8,192 rows. With large segments the totals and the holders' cores are far quicker, and the small projections would wait for the large one.
Shapes are learnt some seconds apart, so a round that has read under a third starts again for a newcomer. Up to one and a half rounds are made as one, in even pieces, which had been [tried before](projections.md#making-four-at-once).

### The cold cluster

Six idle cores for each cluster, three clusters side by side, each on a fresh copy of its folder. The aim is a p99 under 1 s for each report in the last quarter.

| | Runs that met it | Their worst p99 there | The longest wait in those | The collector, CPU-s |
|---|---|---|---|---|
| Before | 0 of 3 | | 40 to 43 s in the misses | 23 to 26 |
| One read, in two series | 10 of 15 | 115 to 294 ms | 24 to 29 s | 10 to 13 |

Four of the five misses had learnt the last shape only after 15 to 19 s, where the others took 2 to 9. The first guess was that its sample waited for memory, but no sample failed.
The learner judged whether a shape's scans are cheap by its latest query alone. One day in five had hardly begun, so the shape rested for 5 s, and by then nearly all readers were stuck and none asked again.
Now the last four different queries must all be cheap. In nine more runs every shape was learnt within 5 s.

**The aim is still missed: only one of those nine met it.** Their host took away 6, 63 and 153 CPU-seconds from the three sets of three, against under 1 in the earlier series.
The first set had worst p99s of 333, 1,012 and 1,167 ms. One of the other six had 1,162 ms, and five had 35 to 45 s. Whether the host explains all of that, or other changes meanwhile, is not known.
There is hardly any margin: the fifth earlier miss had also learnt all in time, and the whole run is never held. The builds' threads get about 0.6 of the six cores. The readers' own scans take three times the holders' part of the build, and no query may wait for a projection.

## Many builders

Reading the code for 600 machines showed a limit that no run had met yet. Wide reads of a kind wait in one line, of which 3 to 16 run at once, and all slices' reads are of one kind. Keepers' reads now pass it.

| Option | Outcome |
|---|---|
| Each builder makes an interval for all slices, and 64 keepers copy their parts | One pass in place of 64. But the keepers must agree on intervals and builders, one slow builder holds up all, and each keeper gets 550 runs to merge. Not built. |
| **Each first keeper gives intervals of its own slice to other nodes** | Nothing is agreed. A run follows from its span, so a lost builder costs only time. At most 15 intervals are too long to be merged again. |

A keeper spreads its work once a piece of its own has had a million groups, and eight more are left. So it leaves alone what holders and relays already shrink well.
By a calculation, 500 relayed reads at once would put 300 requests in each holder's queue, and fill the relays' memory. So a builder of many groups asks eight holders at a time, in a random order, and uses no relay.
The keeper asks four times a second, and a builder drops a run that nobody has asked about for 10 s. An interval that takes twice as long as a free builder's last is given to that one too.

That leaves each slice's pass over the table. It cost holders 49 ns a row, with 64 slices of 8 million rows on one node. Three fifths of that hashed the accounts' dictionary again for each morsel, since each compiled its own filter.
With one filter for each worker it is 20 ns, or about 90 s a node at full size. The rest is flat: testing the codes 4, decoding 4, and grouping 6. Any scan whose filter computes from a large dictionary gains too.

Spreading was not timed on one machine, where builders have no cores of their own. It ran on ten nodes over the overlay, and `SpreadBuildTest` and `SpreadBuildFaultsTest` kill and pause builders.
The simulator's seeds have too few rows to reach it. With runs of 40 rows, a few did, and showed that a row which fails was tried three times on every builder. Now it ends the round.

## Closed days

On 600 machines a report waited 0.55 s for one keeper's step, and netting 1.3 s for the slowest of eight. Each step asks 115 holder groups, at about 2.5 ms each.

| Option | Outcome |
|---|---|
| A further projection knows each day's last number | Readers still wait for its step, and it has to be kept. |
| Keepers answer with what they have, and the coordinator scans the rest | Top groups could not be found on the keepers. |
| **The coordinator first counts the wanted rows among the newest 8 million numbers** | One read in place of one for each slice. If there are none, any watermark among those gives the same groups. |

The count is skipped if a recent segment has that day. A read of the growing day, of `latest`, or of under four slices waits for steps as before. A slice's step may now be an eighth of the slices times as long.
The gain was not timed. On one node with four slices, the benchmark's 1,397 answers were right, and 155 reads of a slice needed no step.

## A bulk load

Unread slices could take the budget of four machines, which on one core left the keeper no idle time, and rounds waited for it. The collector and the links cost about as much again as its threads. So those now get half of the budget of its own cores.
A projection's size when caught up was judged by its bytes when it last kept up, over rows that it did not all have: three times too low, and unknown to a new leader. Now it is its bytes over the rows below its own watermark.

## Where it meets the rest

| | One read, and builders | Closed days |
|---|---|---|
| Amendments | `latest` is made alone, as before. | Not used for `latest`. |
| Expiry | A run starts at or above the keeper's floor, and is whole or fails. | The runs must start at the reader's floor. |
| Closing, swaps, changed columns | Plans are bound to the table's id and newest columns, as in any long step. | The same. |
| The past | Runs are the same whoever made them. | The count ends at the reader's watermark. |
| Rights | A builder reports only an error's SQLSTATE. | They were checked for the query. |
| Backup and restore | Nothing is saved. A builder refuses a span of another history. | Nothing is stored. |
| A full disk | A builder fails and is dismissed. If all are, the keeper goes on alone for a minute. | The same. |
| A wrong clock | Only monotonic time, for when to ask another. | No clock is read. |
| Half upgraded | Nothing is kept below level 3. | The same. |

`HistoriesTest` has no step of its own for these, since they change no answer. `JointBuildTest` and `ClosedDaysTest` compare with the scan.

## Equal keys

A group of 1.0 and 1.00 shows whichever came first, and among several holders a scan has no fixed order either. Making both agree would take a rule, such as the least scale, that PostgreSQL does not have.
So a query that groups by such a type uses no learnt projection. A materialized view may still have one.
