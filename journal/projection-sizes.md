# Large projections are dealt evenly over small machines, and merged once

The projection by day, account and symbol cost 2.5 µs a row over its three keepers. It was also to run on 60 and on 600 machines of one core and 2 GB, with disks nearly full.
This entry works out what a keeper has to do there, and what was changed for that. [The manual](../docs/internals/projections.md#how-it-works) has the design.
All times are from four cores of a busy machine. The figures for 60 and 600 machines are worked out from them.

## What a keeper has

| | 60 machines | 600 machines |
|---|---|---|
| Rows, in 80 days | 4 billion | 40 billion |
| Groups of a day | About 13 million | 61 million |
| One copy, at 18 bytes a group | 18 GB, or 4.5 bytes a row | 88 GB, or 2.2 bytes a row |
| Slices, and so the nodes that one report asks | 16 | 64, which is the most |
| Nodes with a copy of a slice, and its size | 48, 1.1 GB | 192, 1.4 GB |
| Its index, of the 19 MB that projections have | 2 MB | 2.4 MB |
| One day of one slice | 0.8 million groups, 14 MB | 1 million, 17 MB |

Every first keeper gets every report, so at 30 a second each may take 33 ms at most. `winnow bench runs --rows 50M --slices 16 --step 100000 --read-every 5 --rate 500k --memory-mb 19`, one run:

| The top 100 of one slice | ms |
|---|---|
| A closed day, again | 0.6 |
| The same, first after a merge, from the page cache | 12 |
| The growing day, mean | 20 |
| The same, first in its process | 126 |

With one day in 80 growing, that is 3% of a core. If all readers want the growing day, it is 60%. The answers of about 170 days are remembered.

**Old runs stay on their keepers.** The plan was to store them on holder groups, since three disks could not take 88 GB each. Slices already spread them over most of 60 nodes, and a third of 600.
Sealing would let the slices follow the rate alone, but a report would then ask their holders too. It becomes necessary when 64 slices no longer fit, at about ten times the full size on such disks.

**Bounds are not stored with runs.** A slice's part of a day is surveyed in about the time that its 14 MB take to read. With the highest value of each block stored, a first read would take
some 150 scattered blocks, which on a disk is no quicker. That is an estimate. It would pay where few nodes hold large days: 6 million groups in one slice take 140 ms.

## What the arithmetic showed

| Flaw | Change |
|---|---|
| The estimate errs low on purpose, by a calculation about eight times at this size. It would give 4 slices of 4.5 GB, to be made and then made again. | Slices follow a second estimate, which trusts the sample's rate of growth more where most groups were seen once. The budget keeps the low one. |
| A slice could take 1.5 cores, on a machine that has one. Totals, symbols and accounts would all have stayed on one keeper. | A slice takes at most a quarter of a machine. |
| Each slice chose its keepers by itself. Of 16 first keepers among 60 nodes, two coincide nine times in ten, and slice 0 always lay with all unsliced projections. | Slices choose in turn among the nodes that have fewest. Projections share keepers only if they have as many slices. |
| A projection counted as made once it had as many made *copies* as slices. With a third of its slices done, its predecessor was forgotten. One that lacked a slice for good was never forgotten. | Each slice must have a copy. |
| One that is learnt early has few slices, and a bulk load fills their keepers. Its successor had to fit the budget beside it, and at the load's rate. So it would have been forgotten for its size instead. | A successor need not fit if the disk is short and it eases the fullest node. Only that rule was tested, and no such load. |
| A keeper refused readers when 8 million numbers behind, which for one slice of 64 is 130,000 rows. A burst would have sent all readers to the table. | The limit grows with the slices. |
| A run stops growing at an eighth of its stack. While a stack was being made, that limit rose, and old runs were rewritten about three times. | It follows from the watermark. Days that only one run has are copied without being unpacked. |

Keepers by the projection's id would have spread the work too, but small projections would share no step. A place chosen by the learner would need a field in the ledger.
Dealing by position in one list would move half of all slices when a node joins. Now that moves fewer than three copies of 48 on average (`GroupKeepersTest`).

### Messages

Each slice's step asks every holder group. On 40 simulated nodes whose feeds cause 27,700 messages a second, 16 slices add (`StepMessagesTest`):

| Reports a second | Each slice steps unasked every 100 ms | Every 100 ms times the slices |
|---|---|---|
| 2 | 5,242 | 1,284 |
| 30 | 8,041 | 6,321 |

At 600 machines, 64 slices and 115 groups make 37,000 requests a second in the rush, or 60 for each node. That is likely to cost more than all sorting and merging.
Not tried: to find out once, on the coordinator, that the newest rows have none of the day asked for, and then to let keepers answer without a step.

## What a row costs

Three nodes of 2 GB, the view by day, account and symbol, 300,000 rows a second and ten look-ups. The keepers' threads were counted for 20 s, old and new in turn. Links and holders are left out.

| ns a row, all three keepers | Before | After |
|---|---|---|
| Steps | 450, 430, 1,520 | 275, 300, 350 |
| Merges | 650, 580, 630 | 350, 430, 500 |
| Copies | 320, 300, 0 | 170, 180, 155 |
| All, with the keeper's loop | 1,500, 1,390, 2,160 | 860, 980, 1,110 |

In the third run before, the cores were so short that the keeper took long steps, and no standby got a copy. Each change touches one row of the table:

- **Steps** put rows through a hash table, which interned each text, and then sorted the groups, of which there were nearly as many. Where there are under three rows to a group, each row now goes straight to the sort.
- **Merges** of large runs were repeated by both standbys, so that new runs would not wait behind a long copy. Now the merged run is fetched by a second copy, beside the first.
- **Copies** unpacked and packed each row three times. Now blocks travel as the file has them, and both sides test their checksums. A merged run that is not yet durable is not sent again.

Making the view took the keeper 355 ns for each of 25 million rows, and the holders less. Merging 64 drafts at once, in place of 32, saved a pass and about a tenth, judged by one profile each.
So each of 16 keepers needs about 90 s of its core for 4 billion rows, and each of 64 about 220 s for 40 billion. Each slice also reads the whole table, about 0.9 GB on each node.

[The roofline](projection-runs.md#the-roofline) is about 100 ns for sorting and merging, and 40 for two copies over TLS. **It is still six to eight times away.** A merge takes 150 ns a group, and its profile is flat:
unpacking 22%, joining the pieces 14%, ordering 15%, adding up 8%, gathering 13% and packing 19%. The learner's price for a row was left as it was, since it does not count the readers:
with two days in the table and the cores overloaded, the top groups of the growing one took 200 ms for each report, and more than all upkeep.

## A full memory

Seed 3000002 had left a keeper that refused reads for good, with a pool of 164 kB. A rebuild of that commit passed the seed, but filled the pool 440 times, and listed what it held.
The live runs and the share for top groups added up to all of it, so nothing leaks. Two things kept it full:

- Up to 90 kB were the indexes of replaced files. Replaced runs in memory gave way to new ones, but these did not, and they expired only when a slice looked for merges, which a failed one does not.
- A merge needs room for its result before its parts go. Twenty merges were refused, and only merges make runs fewer.

Now replaced files give way too, and expire on the keeper's tick. The last sixteenth of the pool is for durable runs, into which all others are merged within 10 s. `RunStackTest` has a case for each.
With a pool of 115 kB, 24 seeds pass, in which 15 reads were refused for lack of memory.

## Checks

`SlicedClusterTest` runs eight nodes with slices of 2 MB. A learnt projection grows from one slice to four, and answers throughout, and again when a first keeper has dropped its copies for a full disk. A view is spread so that no node has two thirds of it, and outlives a first keeper.
That case failed once in three runs: the view kept one slice. The leader sampled a view once, and only if it was not yet made. Now it samples each new one, and again after a passing failure.
The benchmark ran once on eight nodes of `400m`, with netting learnt in four slices and the fullest keeper paused for 8 s. It held 10,000 rows a second beside 150 active readers.
R3's median was 48 ms and its slowest 499, and all 1,370 answers were right.
Not tested: a view's further slices after ten minutes without room.
A full disk does not move a slice to another node. If all three of its keepers are full, a learnt projection is forgotten after five minutes.
