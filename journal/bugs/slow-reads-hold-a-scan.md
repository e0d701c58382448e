# A disk whose reads are slow sets the pace of scans

**Found by** the record tester (a model), as a lead: queries through sound nodes took up to 18 s. A fixer (a model) confirmed it. **It is open.**

**How it showed.** On five idle nodes, a scan of 80,000 rows took under 0.5 s. With 200 ms added to each read from one other node's disk, it had not ended after 30 s, and with two such disks not after 100 s.
Every row had a sound copy, and no node was marked as lagging. Look-ups and INSERTs stayed quick.

**Cause.** A node judges its disk by a sync, so slow reads never mark it. And `Stragglers` times each page alone: a holder ends its turn after 1.5 s, however little it has covered, which is within the 3 s that a scan allows.
The rest of its rows are then asked of it again. A late page also raises the allowance of the read's other holders. This was read in the code, and shown in the simulator.

**No fix was tried.** One would compare the holders' rows a second over several turns. Filters and cold caches make those differ among sound nodes too, so it needs measurements under load.

**A related lead is no bug.** With hung reads on both of a materialized view's keepers, its first read waited 31 s, until they [counted as down](hung-disk-holds-repairs.md), as the manual says. With one keeper and another node, each read took 2 s.

**Test.** `SlowHolderTest.aScanLeavesHoldersWhosePagesComeInTimeButCoverLittle`, which is expected to fail.
