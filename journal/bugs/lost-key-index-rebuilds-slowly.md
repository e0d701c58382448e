# Open: the watermark stands for minutes while a lost key index is rebuilt

**Found by** `winnow promises`, in `lose_index`: over 193 s for 20 million rows on 40 nodes that shared 12 cores, and 85 s for 15 million on five nodes.

**Cause**, by reading. For each range, `CatchUp` has every key of every table read and hashed, and no row is judged until all ranges are whole. [Rehearsals](rehearsal-beside-a-rebuild.md) compete for the cores. Neither share was measured.

**No fix was tried.**

**No test shows the standstill.** It seems to be processor time for millions of rows. A test of seconds holds too few, and one with a scaled-down limit would measure its machine.
`RebuildTest` shows that a small rebuild does not stall.
