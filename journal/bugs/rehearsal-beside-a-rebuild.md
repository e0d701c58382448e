# Nodes rehearsed while the key index was rebuilt

**Found by** `winnow promises`, which deleted every copy of the key index on [40 nodes that shared 12 cores](../amendments.md#under-faults), with 20 million rows.

**How it showed.** The watermark had stood for 193 s when the check gave up. The cluster then recovered by itself, and no other check failed.

**Cause.** No rows are numbered during such a rebuild, so each node took itself to be idle. All 41 rehearsed until their budget of 40 s of processor time was spent.
That is 137 s of those 12 cores, although the budget counts a node's other work too.

**Fix.** No rehearsal begins while a round awaits its verdicts. One that has begun ends once rounds have waited for 2 s.

**Test.** `RehearsalTest.noneBeginsWhileRowsAwaitTheirVerdicts`. The run on 40 nodes was not repeated.

**Cost.** A node whose rehearsal ends that way warms up on real rows.
