# Exporting Parquet at the machine's speed

## The problem

Exporting 50 million rows took 97 s on four cores. The node printed each value, and the command parsed it again and gave it to Parquet's writer, on two threads. The aim was 15 s, which is 1.2 µs of CPU a row for both.

## Steps

Each was timed on 20 million rows, on four cores of a busy machine, so only large differences count.

| Step | Seconds | The command's CPU, user + system |
|---|---|---|
| The node sends whole batches as they travel between nodes. Row groups are encoded side by side by Parquet's column writers. | 25.5 | 49 + 10 |
| Pages are made from whole columns, with the segments' `DictionaryBuilder`. The library's dictionaries had taken over half of the samples, and its serial collections 11 s. Parallel collector. | 19 to 21 | 26 + 18 |
| Huge pages | 18.6 | 24 + 28 |
| In their place, a young generation of at most 600 MB. The system time had been faults on fresh pages. | 15.3 | 27 + 8 |
| No second copy of a message, no joining of full batches, small dictionaries for numbers, writes of 1 MB, and syncs while it writes | 11.8 | 24 + 5 |

Parquet's library still writes the pages' headers, indexes and footer, and compresses.

## On a quiet machine

`scripts/out-speed.sh export`, with the node and the command on the same four cores. The first two lines are of three starts with two exports each.

| | Rows | Seconds |
|---|---|---|
| Before | 5 million | 7.8 to 9.2 |
| Without the last step | 50 million | 15.5 to 17.5, and once 28, with 36 s of system time |
| With it, one export after each of three starts | 50 million | Cut off after about 34, then 19.7 and 15.1 |

So the aim is narrowly missed, and the last step's gain did not show here: the command's user time stayed at 30 s. The slow runs came first on a new virtual machine.
Where their system time was measured, it was two to four times the others'. Memory that the machine touches for the first time is the likely cause, but that was not shown.

## The young generation was too small

The collector's log showed the cause of the system time. With 600 MB, the row groups at work outlived the young collections, so nearly all were promoted, and the old generation grew on fresh pages for the whole export.
The launcher now limits the heap to 4,800 MB, whose young third is 1,600 MB. A small machine keeps its usual shares, which a fixed young size would have upset.

50 million rows, as a `UNION ALL` of a table of 20 million, on four cores of a very busy machine, alternately:

| | Seconds | The command's CPU, user + system | Pauses | Heap |
|---|---|---|---|---|
| Before | 21.3, 107 and 21.5 | 44 + 12 | 4.9 s | 6.6 GB |
| After | 17.4, 17.4 and 16.4 | 39 + 6 | 1.1 s | 2.9 GB |

The run of 107 s used no more CPU than the others, and what it waited for is not known.
On 20 million rows, three other ideas failed. Giving up on a text's dictionary at 16,384 values gained nothing, although dictionaries have half of the samples. Promoting at once gained 1 to 7%. Huge pages cost 2.5 to 4 s more.

## What stands in the way

One connection carries all rows, so more than a few cores will not help. Reading ranges of `_seq` through several nodes would, for a plain table.
A third of the node's samples write out the values of dictionaries that are larger than a batch, which the command then hashes again.

## On the release

With the young heap, on an idle machine, the six exports of [the benchmarks page](../docs/benchmarks.md#rows-out) all met the aim of 15 s. They were two after each of three starts, and the command's user time was 26 to 31 s.
