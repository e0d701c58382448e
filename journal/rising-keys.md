# A cheaper key index: rising keys, narrow runs and flat batches

Times are from a busy machine, and compare only within a pair. Each pair ran side by side. All but the first change and the replays
ran again with the cores swapped, and give the mean.

## The problem, and the roofline

On 100 one-core machines, judging and merging were a quarter of a node's processor time. On one machine, 3 M `random` rows a second wrote as much as the disk
could take, and the index was a third of that. A profile showed no one hot spot. Nor was a thread the limit: none of five nodes' threads took over 0.36 cores.

| Nanoseconds for a key in one copy | Floor, estimated | Before |
|---|---|---|
| Hash | 4 | 15 |
| Filter: one cache miss, which a bare loop here overlaps down to 14 ns; and its rebuilding | 20 | 85 |
| Memtable: an eighth of a miss | 3 | 60 |
| Key log, with the write | 15 | 75 |
| Three to four passes over its entry, with the writes | 30 | 125 |
| One resend in 200 | 10 | 40 |

The last column is from three cold nodes on four cores. The index alone and warm took 260 to 340 ns in all.

## What each change gained

One index took 24 M keys in batches of 8,000, with one resend in 200, and was tidied on the same thread.

| Change | `venue`, ns a key | `random` | Other effects |
|---|---|---|---|
| Flat batches and the short cut for rising keys (8be5d2c6) | 334 to 275 | 342 to 303 | 47 MB of memory to 3 |
| Narrow slots (7f97550f) | | 288 to 304: **a loss** | On disk, 14.7 bytes a `venue` key to 10.8, and 29.7 a `random` one to 26.1 |
| A memtable four times as large while there is no filter (d50b1d9f), 50 M keys | 300 to 269 | | |
| One comparison with the neighbour, and helpers small enough to inline (adf3047e) | 212 to 178 | 308 to 277 | |
| **All of it** | **263 to 178** | **287 to 258** | With 0.9 bytes of memory a key, `venue` went from 342 to 240 |

So `random` keys gained a tenth, far from the floor. In three cold nodes that took 24 M rows, before the last change, all work on keys
fell by only 6%: from 1,070 ns a row to 1,000 for either shape. On 60 machines, after the first change, judging and merging were 36% of a
node's time at 9.5 M rows a second.

## Rising keys

| Question | Options | Chosen |
|---|---|---|
| What is a prefix? | The first four bytes suit only the benchmark. All but the last eight gives a prefix for every feed and day, for ever. Intervals that hold all keys need a rule for what is near. | The first *d* bytes, where *d* falls whenever a table has over 4,096 prefixes. |
| Does a rising key enter the filter? | If it does, [the gain is a few searches](index-and-sync-trials.md). If not, each new key that is out of order searches every run. | Both, by turns. An index drops its whole filter when a quarter of its size has risen, and builds it again when more than 1 key in 64 does not. |
| What do random keys pay? | A binary search for each, for ever, or giving the table up for good. | Giving up, after 16,384 more keys have failed to rise than rose. After that it is one look-up for each batch. |

The maxima are in the checkpoint, which is taken between two batches. A table without maxima never gets any, since they must bound all its keys.
That is the weak spot: history that is loaded in no order costs its table the short cut.

Packing interleaves the digits of a 16-digit group, so long counters did not rise at first. They are now compared in their own order.

## Narrow slots

An entry lies within 128 slots of its home, nearly always, so its place gives the top of its fingerprint. A run also names only a short
stretch of the key log. About 38 bits then do for 64. Every slot is read back as it is written, and a run with one that does not fit starts
again with wide slots, as those of 8-bit test fingerprints do. It costs about 15 ns a key, and was kept because the disk was the tighter limit.

## Replays

A feed's old keys lie in order in the key log, among all other feeds' keys. So a few are searched for, and the log between them is read whole
if that is fewer than 2 pages for each search that it spares, or 32 when the files are cold.

The first version counted keys and not searches, and put every record together. It was three times slower than before when cached. Records that
begin as no wanted key does are now passed by their headers.

Three feeds of 200 were resent in batches of 400, from 24 M keys:

| Microseconds of processor time a key, with 8 and 40 keys a piece | Before | After (3fce3f53) |
|---|---|---|
| Cached | 0.8, 0.8 | 0.8, 0.7 |
| Cold | 4.4, 3.7 | 2.8, 2.6 |

A new key takes 0.2 to 0.3, so in the index an old day is still not as fast as new rows. What remains is a few cold reads in each run for each batch.
Starting from where the last batch ended would spare those.
