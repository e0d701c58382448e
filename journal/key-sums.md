# Sums that follow keys from the rows to the index

**Problem.** Rows, frames and index blocks have checksums, but a key had none between them. One holder reads a slice for all copies, so
[a key that it misread](bugs/misread-key-reaches-all-copies.md) was judged alike by all. The simulator showed wrong verdicts at each such step.

## Options

| Option | Outcome |
|---|---|
| The writer reports a sum with each length, the ledger keeps it with the slice, and the leader adds up the copies' sums | Not built. A round may end at any statement, and rows are also numbered by large transactions and restores, so each would need stored sums. It would wait for a finalized upgrade. The leader would learn of a mismatch only once the copies had entered the key, and not in which range, so the remedy would be to rebuild all. It also gives a rebuild nothing to check against. |
| Each copy gets its keys from another holder | Not built. Every holder would read and split every slice, and a rebuild would still have one source. |
| The holder reads twice, sends a sum with each range's keys, and each copy checks before it judges | Chosen. It needs no stored field, message, thread hop or sync, and a mismatch costs one more read of a slice. |

A copy gives no verdict unless its keys add up, and the leader already covers a round only if the ranges' row counts do. So the leader needs no sums.
[The manual](../docs/internals/judging.md#keys-are-checked-on-their-way) lists the checks. The sum has 32 bits because a large cluster's sections have only two or three keys, of about 4.5 bytes each.

**A wrong first version** read twice through one view of the extent. But a log's cursor keeps a column's bytes and checks them only once, so both readings could
agree on a spoiled buffer. Each reading now opens the extent for itself.

## A sweep over every step

`MisreadKeysTest` spoils a key at chosen steps, over rows in memory. `MisreadSweepTest` chooses nothing. Whole simulated nodes write a key, resend it, freeze its rows, restart and lose their indexes,
and that history is repeated once for each message and each read of the disk that carried the key, with its lowest bit flipped there. That reaches appends, previews, recovery of logs, freezing, copies of segments, catch-ups and rebuilds.

With 20 seeds each on 1, 2, 3 and 5 nodes, none of 5,168 misreadings changed an answer. With `KeySums.check` taken out, 10 of the first seed's 117 on 1 and 3 nodes did.
The table has no versions, and the faults end before the queries: a key that is misread in a query's own plan or result is not guarded.

## Cost

Before and after took turns on 4 cores of a busy machine, with random keys. Every answer that the cluster's runs checked was right.

| | Before | After |
|---|---|---|
| `winnow bench index --rows 20M`: ns of CPU for a new key | 752, 720 | 808, 843 |
| The same, for a key that a new copy takes from a sibling | 395, 427 | 577, 556 |
| `winnow bench --nodes 3 --rate 0 --rows 8M --readers 0 --feeds 20`: node CPU-s per M rows | 7.90, 8.48, 9.05 | 7.76, 9.16, 9.94 |
| The same, thousand rows/s | 474, 442, 413 | 485, 410, 379 |

So a copy pays about 90 ns a key, and ingest about 5%, which is less than these runs drifted. The checks were not timed one by one, nor with small statements.
Since then a run is read back in steps, and the holder [hashes only one reading](top-rate.md#what-was-changed).

## With other features

- An amendment's version is in the sum. Its branch, which only the index knows, is left out, so the same sum holds for a sibling's winners.
- Rebuilds after expiry, closing or a restore read through the same code, and sum only the keys that they keep. Swaps and changed columns change no key.
- Rights, clocks and the past play no part, and nothing more is written to disk.
- The sums are hints. A half upgraded cluster checks them between its new nodes, and takes an old node's keys as before.

## Limits

- Both readings begin at the stored rows. A row that was spoiled before its writer took the checksum is what was stored, and is judged as such.
- One fault in 2^32 keeps the sum. As many sums are 0, which stands for none.
- The sums guard what enters an index. A search that goes wrong is still caught only by a sibling or a recheck, and a lone node has neither.
