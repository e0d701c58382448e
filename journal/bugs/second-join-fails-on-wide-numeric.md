# A second join on a wide numeric with NULLs failed with XX000

**Found by** the joins tester (a model). 0.5.0 was right.

**How it showed.** A join on a `numeric(20,0)` that had passed through another join ended with `ArrayIndexOutOfBoundsException`, if the batch's last value was NULL.

**Cause.** A join hands a column on as a dictionary of its batch's values, where a NULL is an empty entry. `JoinTable` looked up all entries as values,
and read 16 bytes of the empty one.

**Fix.** Whoever computes with a whole dictionary gets it from `Dictionaries.entries`, which marks those entries as NULL.
`KeyHashes` only hashes the bytes that an entry has, so it is safe.

**Test.** `JoinedNullsTest`, seen failing. **Cost.** One pass over a dictionary's offsets.
