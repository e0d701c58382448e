# Searching the key index in batches

Single runs on a shared 32-core machine. Index figures are from `winnow bench index --keys venue`.

## The problem

The 30-minute promise check failed when a key shard took 129 s to catch up (finding A in
[the promise check](promise-check.md)). It had drawn 18-bit fingerprints, with which a shard of 7 million keys has
27 false matches for every key. `--rows 4M --fingerprint-bits 18` at commit 4d4616a showed the same alone: a new copy
took in 61,040 keys a second, and the last tenth was judged at 30,645. Of about 2,140 profile samples, 1,795 were in
`pread`, one call for each false match.

Reading the code gave a second cause, which was not measured apart. A donor copied 512 winners for each turn of a fair
lock, and its own judging held that lock for 512 searches, or about 20 ms at that rate.

## Options

| Option | Verdict |
|---|---|
| Give the filter all 36 bits, and narrow only the comparison | Rejected unbuilt. New keys would skip the search, so narrow fingerprints would no longer test what they are for. |
| Map the key log instead of calling `pread` | Rejected unbuilt. In a large log nearly every access would be a first touch, and a thread in a page fault holds up safepoints. |
| Append a sibling's winners without a search | Chosen. They are first with their keys by definition. |
| Search for a whole batch, and read each nominated block once, in order | Chosen. A batch then costs at most one pass over the log, and batches grow when a shard is behind. |

A row still loses only after its table and key bytes were compared. Repeats within a batch are found in a table of the
keys that passed the filter. Files are now read without the index's lock.

| Keys a second | 4d4616a | a2dfee5 |
|---|---|---|
| New copy, 4 M keys, 18 bits | 61,040 | 5,190,758 |
| Judging, the same, last tenth | 30,645 | 27,277 |
| New keys, 40 M, 36 bits | 6,598,139 | 6,703,592 |
| A replay in order | 11,624,998 | 6,392,182 |
| Old keys in no order | 293,340 | 304,381 |
| One hot key | 28,284,129 | 18,631,644 |

The benchmark passes 2,000 keys at a time, too few to share blocks, so its narrow judging did not gain. With narrow
fingerprints a busy shard still takes all the CPU that it can get; what is bounded is the time for a round.

A replay got slower, and I accepted that. The old search followed the log from one winner to the next, and each break
cost reads one after another. The new one looks for every 256th key, then every 32nd and 8th of those still missing,
and matches all records of the blocks it finds. It stops sampling when that finds no neighbours.

On real processes, `winnow promises --rate 200000 --seconds 200 --faults wipe,kill,delete_files` with 18 bits and a
1 MB index budget, on 8 cores, stored 11.8 million rows and broke no promise. Its 13 faults healed in 9.9 s at most,
and five wipes in 1.9 s at most. Some reads passed the clients' 20 s.

At the size of the failed run, 36 million rows with 18 bits, `winnow bench` on 5 nodes and 8 cores still took 240,000
rows/s unpaced. It held 40,000 with every row readable within 1.3 s of due, but used all 8 cores for that.
