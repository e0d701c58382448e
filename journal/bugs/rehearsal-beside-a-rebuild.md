# Nodes rehearse while the key index is rebuilt

Open. It costs time, and no answer.

**How it showed.** `winnow promises` deleted every copy of the key index on [40 nodes that shared 12 cores](../amendments.md#under-faults), with 20 million rows.
The watermark had stood for 193 s when the check gave up. The cluster then recovered by itself, and no other check failed. Five nodes on six cores took 85 s for 15 million rows.

**Likely cause.** No rows are numbered during such a rebuild, so each node took itself to be idle. All 41 rehearsed until their budget of 40 s of processor time was spent.
How much of the delay that explains was not measured.

**Not done.** A rehearsal should not begin while rows await their verdicts.
