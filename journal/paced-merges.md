# Pacing the key index's merges, and a sieve for each run

Figures are from a shared 32-core machine with other work on it. Repeats of one command differed by up to 40%.

## The problem

Two things were seen in [the runs of 0.2.0](benchmarks-0.2.md). The held rate dipped when the disk wrote in bursts, and the
merges were the suspect: all shards and copies grow in step, so they reach each merge at the same row. And with
[little page cache](short-memory.md), a key that passed the filter read a page of every uncached run.

## What was chosen

| Change (495a204) | Why |
|---|---|
| A merge to the disk writes three entries for each new key | It ends well before the next of its size is due, and needs no setting for the disk's speed. |
| Each run's merge threshold is multiplied by 1 to 2, by its salt | Copies drift apart without any message. |
| Each run on the disk has a sieve of 8 bits a key | It is a tenth of the run, so it can stay cached when the run cannot. It takes no heap. |

The figures first taken for that commit were lost. These were taken afterwards, on 0.2.0 and on e73c5cb.

One index took 40 M `venue` keys with 80 MB of memory, and was tidied after every 30,000. Each version ran with three salts.

| | 0.2.0 | Paced |
|---|---|---|
| The most that one step wrote, MB | 324.5 each time, at the same key | 20.4, 20.4, 61.8 |
| Bytes that merges wrote for each key | 22.6 | 23.4, 16.8, 24.4 |
| The most run files at once | 10 | 13, 15, 17 |

`winnow bench index --rows 40M --keys venue --stores winnow --bytes-per-key B`, every run:

| | 0.2.0, B = 2 | Now, B = 2 | 0.2.0, B = 0.2 | Now, B = 0.2 |
|---|---|---|---|---|
| New keys per CPU-second, millions | 2.74 | 2.89, 2.69 | 1.23, 1.13 | 0.96, 1.12, 1.00 |
| New keys a second, cold, thousands | 1,049 | 1,053, 1,462 | 244, 247 | 358, 374, 338 |
| Disk, bytes a key | 13.8 | 14.8 | 13.8 | 14.9 |

So a starved filter costs about 15% more CPU than it did while the runs are cached, and is 45% faster when they are not. A tenth
of the memory costs 2.7 times the CPU. Merging two or four times as eagerly did not help: 0.92 and 1.00 M. Whether the dips on a
full-size cluster are gone, and how far the rate now lasts in 12 GB, was not measured.

## Safety

A sieve that wrongly said no would let a duplicate win. So its blocks are sealed as the entries' are, with the run's salt and
the block's number, and checked at every read. `SieveTest` clears a bit, zeroes a block, and swaps in another block or another run's.

A manifest of version 1 opens with sieves of no blocks. The kept folders are too small to have runs, so `MergesTest` holds runs
that 0.2.0 wrote. Three nodes of 0.2.0 also took 8 M keys and were started on the new code. They kept their runs, and of
16 M keys sent in no order, exactly the old 8 M lost.

## Old keys in no order

`perf` showed a read call for each key, then the scan of its block. In bc3e77c, when a batch needs 64 blocks or more and samples
find the log cached, they are copied from its mapping, eight cache misses at a time. That reverses a guess in
[searching in batches](batched-search.md). The scan skips records by their headers, the memtable is searched last, and a
run that has most of a batch is searched without its sieve. Once compiled, and side by side, most runs gave
200,000 to 300,000 keys per CPU-second before, and 300,000 to 450,000 after. What remains is mostly waiting for memory.

Giving young runs sieves, and not merging them with each other, saved nothing in the profile and left up to 14 of them to search. It was dropped.

`winnow bench index --rows 16M`, thousands of keys per CPU-second. Winnow's `venue` figures are the median and range of five runs.
RocksDB's `venue` run went on beside them; an earlier one, on a busier machine, gave 108 for new keys and 46 for old ones in no order.

| | Winnow | RocksDB | Ratio |
|---|---|---|---|
| `venue`, new keys | 2,149 (1,845 to 2,520) | 123 | 17 |
| A replay in order | 2,625 (2,071 to 2,988) | 343 | 7.7 |
| Old keys in no order, the first 320,000 | 268 (197 to 289) | 76 | 3.5 |
| The next 1.6 million | 538 (417 to 584) | 76 | 7.1 |
| One hot key | 17,236 (11,855 to 19,829) | 680 | 25 |
| Cold: new keys | 1,526 (1,087 to 2,461) | 164 | 9.3 |
| Cold: a replay in order | 1,794 (810 to 3,201) | 231 | 7.8 |
| Cold: old keys in no order | 40 (31 to 48) | 14 | 2.9 |
| `random`: new, in order, first in no order | 2,341, 2,358, 353 | 47, 52, 57 | 50, 45, 6.2 |
| `long`: the same | 1,919, 2,152, 418 | 180, 633, 111 | 11, 3.4, 3.8 |

New keys meet the 10x. Old keys mostly miss it, and the short phases spend up to half their CPU on compiling.
