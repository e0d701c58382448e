# A sender that trickled within a long row kept other long rows out

**Found** by a tester (a model) of [the readers' memory](steady-streams-hold-up-others.md).

**How it showed.** On a small node, a COPY sent most of a long row, and then a few bytes a second. Other feeds' long rows waited 30 s and got `53200`, for as long as it went on.

**Cause.** Only 5 s without any byte counted as a stall.

**Fix.** Within a long row, `ReaderMemory` adds up the time that it waits for the sender, less a second for each 32 kB. That sum counts as silence. As before, the sender loses its statement only if others are stuck for its memory. Short rows may come as slowly as they like.

The pace is low on purpose. Two senders below it that both try again could take the turn from each other for ever, so an ordinary slow link must be above it.

**Still so.** A row of 8 MB at 40 kB a second keeps its turn for 200 s. Only spooling each long row until it is whole would mend that.
A very slow *reader* is [still dropped](steady-readers-are-dropped.md): while its window is closed, its system sends just what that of a stopped one sends. A longer patience would outlast the 10 s for which other queries wait for its memory. `SlowClientsTest.aVerySlowReader…` is expected to fail.

**Test.** `TricklingRowsTest`.
