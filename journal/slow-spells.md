# Feeds through a disk's slow spell

## The problem

With [the wider backlog](feeds-on-a-full-disk-queue.md) off, `winnow bench --rate 3M --keys random --rows 120M` was held in one run of three on a quiet host.
The late rows were the heaviest feed's, which must make, send and have acknowledged 50,000 rows in 98 ms. A temporary patch traced it, in mean ms:

| | Sent to acknowledged | Until numbered | Held for verdicts | A ledger commit | Idle cores of 32 |
|---|---|---|---|---|---|
| The first 2 s | 143 to 282 | 71 to 136 | 61 to 113 | 11 to 15 | 6 |
| Warm | 45 to 62 | 22 to 34 | 15 to 24 | 8 to 10 | 11 to 16 |
| In a slow spell | 152 to 188 | 89 to 121 | 59 to 73 | 25 to 30 | 16 to 21 |

Both misses came from a spell that began after about 25 s and lasted to the end. The load writes 830 MB/s: 283 of logs over old ones, 300 of segments,
176 of key logs and 70 of runs. In a spell the disk seems to take only 350 to 400 MB/s of new blocks. So it cannot sustain this rate, and a node can only sit the spell out.

## Options

In some runs 6 GB were written first, to bring a spell on. Spells lasted from 2 to over 20 s, so the times compare better than the verdicts. Bold runs were not held.

| Design | Sent to acknowledged in a spell, ms | The heaviest feed's worst lag in the first 39 s, in s | The same after 6 GB |
|---|---|---|---|
| As it was | 135 to 191 | **8.0**, 2.6, **6.7**, 3.4, **6.5** | |
| 1. The leader tells of verdicts before it has committed them | 112 to 144 | **10.6**, 2.3, **14.2** | **11.8, 7.2, 7.0** |
| 1, and no rests | Met no long spell | 3.0, 1.7 | |
| 1, and rests five times as long, with more room for debts | 106 to 143 | 2.5, 2.7 | **8.0, 4.9, 14.2** |
| 2. As 1, and only key logs wait for the spell's end, with twice the room | 89 to 115 | | 2.9, **4.8, 2.8** |
| 3. As 2, and they are repaid in steps (chosen) | 74 to 96 | 3.6, and 1.3 in a run of 90 s | 1.7, 1.8, 1.4 |

**The first** (`JudgedMark`, 96da4e62) keeps the bound on unjudged keys as it was. An acknowledgement waited for the watermark, and so for a second commit,
though no cold key could delay it any more. The hold fell from 65 to 25 ms in a spell, and from about 20 to 6 when warm.

**Longer rests were a wrong guess.** A log that is not frozen is not overwritten, so new logs took the blocks that the segments had spared. Reports slowed too.

**The second failed at its end.** A checkpoint waited for the key log's steps so far, and its fsync then sent all that had come meanwhile, up to 560 MB a node.
A write took 21 ms, not 4. The old code did the same with half as much. Now the fsync waits until three steps are left (24c85ac9).
Part of the second's gain is an accident: a shard merges nothing while its checkpoint waits. The third's runs met no spell over 13 s, so its better times are not shown to be its own.

## What it costs

`--keys long --rate 3M --rows 400M --seconds 55` is too much for this disk, and fills the room. Three runs each, in turn:

| | Cores waited, s | M rows/s | Rows in time, % | Acknowledged to readable, at most, ms | R3's p99, s |
|---|---|---|---|---|---|
| Before | 41, 25, 2 | 2.20, 2.33, 2.24 | 55, 80, 56 | 470, 408, 447 | 0.9, 0.9, 0.5 |
| After | 442, 3, 4 | 1.91, 2.67, 2.43 | 59, 86, 75 | 412, 286, 476 | 3.6, 1.3, 2.1 |

While repaying, judging could at first add one step for two sent. That was too few. One node took 300,000 rows/s on a modelled disk that fell to 22 MB/s for 45 s:

| | The latest row, s |
|---|---|
| Before | 3.1, 2.8 |
| One for two | 10.1, 10.2 |
| Three for four (6cc97acc) | 2.0, 2.0 |

It then made no checkpoint or merge for the whole spell. Its checkpoint grew 43 s old and it had 33 runs, against 22 s and 20 to 24 runs before.

## Not done

- **A virtual machine's first run is its worst.** After 8 to 10 s the heaviest feed was 4.2, 7.5, 7.3 and 3.6 s behind, where later runs had 1.3 to 3.8. The middle two are design 1's misses
  without the 6 GB, in which the cores also waited 92 and 24 s. The kernel took 6 cores, not 3.5, so memory's first touch is the suspect. The last had `AlwaysPreTouch`, which one run does not justify.
- **A row still costs 5.8 to 6 µs.** In profiles of a warm and a cold node, the compilers took a quarter and two fifths, and no method of the server over 3%.
