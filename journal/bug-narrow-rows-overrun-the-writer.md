# A large statement of narrow rows failed half way on an idle small node

**Found by** a developer (a model), in the control for [late columns](bug-late-columns-fill-the-heap.md). 0.4.0 has it too.

**How it showed.** One INSERT of 3 million rows of two `bigint`s at `256m`, or 8 million at `512m`, failed with `40003`, "too many rows are waiting on this node".
Its first rows stayed.

**Cause.** A commit keeps 32 pieces of 2 MiB under way. The writer counts a row as at least 64 bytes, so those counted as 256 MiB. It refuses rows once half of
the node's memory is waiting.

**Fix.** `RowCommit` keeps only as many pieces under way as count for a quarter of the memory.

**Test.** `NarrowRowsTest`.

**Cost and limit.** Fewer narrow rows are under way on nodes under `2g`. That was not timed. Three such commits at once on one node can still overload it.
