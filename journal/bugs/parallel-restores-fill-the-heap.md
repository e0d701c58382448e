# Parallel restores of wide rows ended a small node

**Found by** the tester of the judging and memory fixes (a model).

**How it showed.** Four `restore --table` at once, of rows from 0.2 to 7.9 MB, ended a node of `256m` with `OutOfMemoryError` within 21 s, in three runs of three. 0.6.0 has it too. No row was lost. The same restores passed one after another, two at once, as a whole restore, and at `400m`, in one run each.

**Cause.** Between two chunks, `PartRows` gave its claim back and waited for the next while it still held the last: packed, plain, and in its reader's buffer. That is about 24 MB for each restore that waits, on a heap of 97 MB.
The first guess was that `Claim.resize` cuts a claim down to its pool's size. It does, but one restore that has the whole pool already makes the others wait.

**Fix.** A chunk's packed bytes go once they are unpacked, and the rest before the wait. The claim now counts what exceeds the pool, as an overdraft.

The loop that took its batches still held the last one while the next chunk waited. [Every way in](../ways-in-are-counted.md) has that, and the chunk's one claim.

**Tests.** `FullHeapTest.fourTablesOfWideRows…`, whose node ended before the fix, and `PartRowsTest`.
