# Parallel restores of wide rows end a small node

**Found by** the tester of the judging and memory fixes (a model). Open.

**How it showed.** Four `restore --table` at once, of rows from 0.2 to 7.9 MB, ended a node of `256m` with `OutOfMemoryError` within 21 s, in three runs of three. 0.6.0 has it too. No row was lost. The same restores passed one after another, two at once, as a whole restore, and at `400m`, in one run each.

**Likely cause.** `Claim.resize` cuts a claim down to its pool's size, about 6 MB at `256m`. `PartRows` then holds a chunk both packed and plain, and its reader holds a buffer and a batch besides. What other restores hold while they commit comes on top. No heap dump has confirmed that this is all.

**Fix.** None was tried. Refusing what does not fit the pool would make such backups impossible to restore on small nodes. Unpacking as a stream, or one turn for wide chunks that lasts until their commit, is left to try.

**Test.** `PartRowsTest`, expected to fail. It shows the bytes that are not counted. It does not show the node's end, which depends on how the restores overlap.
