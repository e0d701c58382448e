# The watermark stood for minutes while a lost key index was rebuilt

**Found by** `winnow promises`, in `lose_index`: over 193 s for 20 million rows on 40 nodes that shared 12 cores, and 85 s for 15 million on five nodes.

**Cause.** For each range, `CatchUp` has every key of every table read and hashed, and the watermark waits until all ranges are whole. So the work is rows times ranges.
A range's other copies read them too for the last million rows, or if the first gives them nothing for 2 s. On ten simulated nodes with few rows, each key was read 49 times.

**A first look found no stall.** Five nodes on four cores, with the check's settings and 5 million narrow rows, served 22 s after their start and had a new row readable 4.6 s later.
In those last seconds [rehearsals](rehearsal-beside-a-rebuild.md) took 24% of the processor time, the compiler 28%, and the rebuild's own threads 31%. Rehearsals now give way.

**Fix.** Three parts of the work grew faster than the rows. The last two were found by reading, and their shares were not measured.

- All ranges now ask the same holder of an extent, which keeps the keys that it has just read and hashed. The foremost range does the reading, so the others keep in step unasked.
- Every key from the raw rows was searched for, although only winners are sent. The failing seed has fingerprints of 18 bits, so each search read more blocks as the index grew. Now only versions are sought.
- Siblings' requests for winners queued behind the reads of raw rows. After 2 s they gave up, and joined that queue. They now have their own thread.

**Not shown.** The run on 40 nodes was not repeated with this fix. Before it, 18 nodes on six busy cores stood for 85 s with only a million rows. There, starting the processes probably takes most of the time, and only more cores help.

**Test.** `RebuildTest.aLostIndexIsRebuiltWithoutReadingEveryKeyForEachRange` counts the reads, and failed before.
