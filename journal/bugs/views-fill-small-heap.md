# Two dozen views that caught up at once filled a small heap

**Found by** a tester (a model), on `256m`.

**How it showed.** The log said that the heap was full, and the collector took up to three quarters of the time.

**Cause.** A keeper made dozens of runs at once, whatever its heap. A heap dump showed where the memory went: each run's scan had several workers on the holder, each with a table of groups and the buffers of a spill.

**Fix.** A keeper makes one run at a time for each 4 MB of the queries' memory beyond 12 MB, and two at least. With four at a time the heap still filled. The answers of copies, which had no bound, have the same one.

**The same with indexes.** A tester (a model) then filled the heap by making 16 indexes. The first guess was the holders' workers again. A dump at the moment of refusal showed 17 spilling aggregates and no scan: the leader read the samples of all new indexes at once. It now reads one for each 32 MB of the queries' memory.

**Views over long texts.** Another tester (a model) made eight views over texts of up to 3.2 MB on `256m`. Three or more stayed unmade with `53200`, and small reports waited 10 to 18 s. Steps that have found no memory are now tried one by one.
That helps, and does not mend it: in one run, two of the eight stayed unmade, and one of 191 small reports took 11 s. [The rest has its own page.](wide-views-stay-unmade.md)

**Cost.** None was seen on `256m`: the views caught up in 30 s, and with four at a time in 76 s. A node of `2g` makes up to about 60 at once, which only a large cluster could pass before.

**Test.** `SlowKeeperTest.itMakesNoMoreRuns…`, `theSamplesOfNewViews…` and `stepsThatFoundNoMemory…`.
