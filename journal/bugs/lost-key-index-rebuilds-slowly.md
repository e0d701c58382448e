# Open: the watermark stands for minutes while a lost key index is rebuilt

**Found by** `winnow promises`, in `lose_index`: over 193 s for 20 million rows on 40 nodes that shared 12 cores, and 85 s for 15 million on five nodes.

**Cause.** For each range, `CatchUp` has every key of every table read and hashed, and the watermark waits until all ranges are whole. So the work is rows times ranges.
A range's other copies read them too for the last million rows, or if the first gives them nothing for 2 s. On ten simulated nodes with few rows, each key was read 49 times.

**No stall was found.** Five nodes on four cores, with the check's settings and 5 million narrow rows, served 22 s after their start and had a new row readable 4.6 s later.
In those last seconds [rehearsals](rehearsal-beside-a-rebuild.md) took 24% of the processor time, the compiler 28%, and the rebuild's own threads 31%. Rehearsals now give way.

**Not tried.** Reading the keys once for all ranges, which needs their rebuilds to keep in step.

**Test.** `RebuildTest.aLostIndexIsRebuiltWithoutReadingEveryKeyForEachRange` counts the reads, and is expected to fail.
