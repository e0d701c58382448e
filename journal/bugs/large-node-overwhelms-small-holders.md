# One join through a large node ended the smaller ones

**Found by** the record tester (a model), in 0.6.0 too.

**How it showed.** On nodes of `2g`, `256m` and `256m`, a join through the first with a side of 450,000 rows ended both others with `OutOfMemoryError`. With 300,000 rows it was refused with `54000`, for text that no expression made.
A parameter of 50 MB ended them too.

**Cause.** The coordinator sized what it sends to every holder by its own heap. A holder decodes a request whole, before it can reserve anything.

**Fix.** From level 2 on, each node tells the ledger its heap. The coordinator sizes a join's side and a scan's constants by the smallest. So it does the counters of a top-N grouping and the steps of a view of `latest`, which had the same mistake, though neither was seen to fail.

**Not chosen.** A fixed bound that the smallest possible node can take would shuffle every join above 4 MB, in clusters of equal nodes too. A holder cannot refuse a request that it has not decoded.

**Cost.** A new field and ledger entry. One small node makes the whole cluster shuffle sooner, and lowers its limit on constants. A node that restarts with less memory is taken for as large as before until its entry is committed.

**Test.** `UnequalNodesTest`. Both cases failed without the fix.
