# A look-up of a huge key through a large node could end a small one

**Found by** a tester of the day's fixes (a model).

**How it showed.** On nodes of `4g`, `256m` and `256m`, `WHERE id = $1` with 50 MB through the first ended another with `OutOfMemoryError`, in 3 of 10 clusters.

**Cause.** Keys go to the shards outside a fragment, so [the limit on constants](large-node-overwhelms-small-holders.md) did not apply. This was found by reading, without a heap dump.

**Fix.** `Lookups` sends no key of more than 8,192 bytes, and calls it absent. Every release has refused to store one. All look-ups pass there, also those of joins.

**Cost.** None.

**Test.** `JudgingTest.noNodeIsAskedForAKeyThatIsLonger…`, which failed without the fix. It also finds a key of the greatest length.
