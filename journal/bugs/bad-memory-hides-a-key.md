# Bad memory made a copy of a key shard forget keys

**Found by** reading, as what [two verdicts](one-key-shard-decides-alone.md) left open, and shown in the simulator.

**How it showed.** After bits were flipped in one copy's memory, look-ups through its node missed rows. A lone copy also took resent keys for new.

**Cause.** The index's files had checksums, but its filter and its table of new entries had none. Either can say that a key is absent without reading a file.

**Fix.** Each bucket of new entries has a 64-bit sum, and each block of the filter has odd parity. Both are checked at every use.
A copy that fails a check stops and is rebuilt, and the look-up goes to the next.

**Not chosen.** Asking a second copy about every absent key. That adds a call, needs a timeout to decide when one answer is enough, and does nothing for a lone copy.

**Tests.** `WrongVerdictTest.aLookUpFindsTheKeys…` and `theOnlyCopyTakesNoKey…`. All six cases failed without the fix.

**Cost.** One of the filter's bits in 256, 8 bytes a bucket, and a few instructions a key. The time was not measured.

**Limits.** Parity misses an even number of flips within one block of 32 bytes. Values on their way through the heap have no check. The maxima of rising keys [got one later](spoiled-maxima-on-a-lone-node.md).

**The scrubber** does read the index through the page cache, as its code shows, so it misses damage beneath a cached page. That was left as it is.
Such a block fails its checksum when it is next read from the disk, and the index can be rebuilt from the rows. So finding it late costs time, and no answer.
