# Cheaper syncs, and two trials that were not kept

All figures are from a machine with about eight runnable threads a core, on ext4.

## Writing zeros ahead of a log

A sync that lengthens a file also commits the file system's journal. Busy tables already overwrite their finished logs, but a slow
feed's log only ever grows. A loop of one write and one `fdatasync`, 500 times each way in turn:

| Bytes a sync | Appending: p50 ms, CPU µs | Over zeros written ahead |
|---|---|---|
| 200 | 0.46, 162 | 0.35, 122 |
| 4,000 | 0.73, 260 | 0.39, 141 |
| 32,000 | 0.75, 295 | 0.44, 182 |
| 128,000 | 0.87, 336 | 0.66, 288 |

`ExtentLog` now does so for syncs of up to 16 kB, a quarter of the log at a time and at most 256 kB. Larger appends would double their
bytes to the disk for little. Zeros fail a block's checksum, as the remains of an overwritten log do. The gain to a whole statement
was not measured: it is at most 0.3 ms of several.

## The short cut for rising keys: not built

Samples of one of three nodes during 30 s of unpaced `random` keys: freezing 287, judging 267, merging 116. Of the last two, the
filter took 61 to test and 32 to rebuild, and searching 19. The rest writes the key log and the runs, which a rising key needs too.

| Form | At best | Cost |
|---|---|---|
| A key above its prefix's maximum is not searched for, but still enters the filter | The 19 samples, less the true resends among them. At the target one new key in 400 passes the filter: about 30 searches a second on each node. | A comparison for every key, which is likely more than that |
| It skips the filter too | 93 samples: a quarter of the index, and about a tenth of the node's Java samples | The same, and each new key that is slightly out of order needs a search of every run, since the filter no longer speaks for its prefix. The maxima must be in the checkpoint. |

The second is worth trying where the filter has under a byte a key, and on a quiet machine.

## Reading a dictionary's slots ahead: no gain shown

`DictionaryBuilder.codeOf` is a quarter of freezing, and looked like cache misses. Hashing 64 rows and touching their slots first took
50,000 Zipf accounts from 36 to 43 ns a row down to 26 to 33 in three pairs of runs, and made small dictionaries slower. Used only for
large tables it gave 25 to 50 against 18 to 34 in five more pairs. So the first result was noise, or the split undid it. It was dropped.
