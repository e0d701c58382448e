# A view made some reports slower than their scans

**Found by** three testers (models).

**How it showed.** A table's totals took 79 ms in place of 8, and at a past watermark up to 3 s in place of 0.04. While keepers were behind, each look-up waited 10 s before a scan of 0.2 s.

**Cause.** The scan was priced at all of its rows, although totals read none. The price was compared only after a keeper had filled a gap of any length with all of the view's groups. Each reader found out by itself that a step was slow.

**Fix.** The coordinator tries the totals of one segment, since only a segment knows which it has, and remembers the result and the view's size for a minute. A read says what a row of a gap is worth to it, and the keeper refuses a dearer gap before it scans anything.
Once a step has kept a reader waiting for as long as the scan may take, later readers scan at once. The totals now take 6 ms against 5, and the past 0.02 to 0.06 s.

**What is left.** Up to 100,000 stored rows are read without a comparison, in about 15 ms. The readers of a slow step's first two seconds still wait for up to 10 s. Rows that only a segment's summaries would rule out count as read.

**Test.** `CheaperScansTest.totalsComeBefore…` and `aLongGap…`, `SlowKeeperTest.onceAReader…`.
