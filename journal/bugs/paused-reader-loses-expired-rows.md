# A short pause freed the rows that a running read kept

**Found by** the tester of the feed fixes (a model).

**How it showed.** A node with a half-read cursor on expired rows was paused for 5 s. The cursor then failed with `72000`.

**Cause.** The leader took a node that was marked down for [one without readers](long-export-under-retention.md).

**Fix.** If a poll misses a member, the leader waits three times the grace, which is a minute. That counts from when it last knew of a reader, or first found the rows due, so it also covers a first poll and a new leader.

**Test.** `PausedReaderTest`. Simulated nodes now answer the poll, as real ones do.

**Cost.** While a node is down, rows are freed a minute later, and each new leader begins that minute again. A longer pause still ends in a refusal: it cannot be told from a death.
