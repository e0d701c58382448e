# A large statement of narrow rows failed half way on an idle small node

**Found by** a developer (a model), in the control for [late columns](late-columns-fill-the-heap.md). 0.4.0 has it too.

**How it showed.** One INSERT of 3 million rows of two `bigint`s at `256m`, or 8 million at `512m`, failed with `40003`, "too many rows are waiting on this node".
Its first rows stayed.

**Cause.** A commit keeps 32 pieces of 2 MiB under way. The writer counts a row as at least 64 bytes, so those counted as 256 MiB. It refuses rows once half of
the node's memory is waiting.

**Fix.** `RowCommit` keeps only as many pieces under way as count for a quarter of the memory.

**Test.** `NarrowRowsTest`.

**Cost and limit.** Fewer narrow rows are under way on nodes under `2g`. That was not timed.

**It came back with several commits.** A developer (a model) ran four commits of 2.2 million one-column rows at once at `256m`, and three failed with `40003`.
Each kept to its own quarter. Now a piece also claims that part of the writes' pool which it counts for, so all commits share one quarter and take turns.
`NarrowRowsTest.severalSuchCommitsShareTheNode` shows it. A piece that finds no room for 30 s fails, as one of wide rows always did.
Both fixes went with the pieces: [large transactions](../large-transactions.md) now share half of the writer's window.

**Smaller commits** were still refused: of four with 1.9 million rows each, three got `57P03`. The limit is there to guard the heap, but counted each as 120 MB.
It now counts the bytes that the waiting writes hold. The test is `NarrowRowsTest.severalSmallerCommits…`.
