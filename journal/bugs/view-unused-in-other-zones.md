# A view was unused in other time zones, and never made in a new cluster

**Found by** a tester (a model).

**How it showed.** A view by `date_bin`, or by `date_trunc` with a zone, was computed from its table for sessions in any zone but its own. In a cluster without a row, `sys.projections.made` stayed false.

**Cause.** Every function of a `timestamptz` but `timezone` was taken to read the session's zone. A watermark of 0 meant "not made".

**Fix.** Those two forms read no zone. Before the first row there is nothing to make, so every projection counts as made.

**Test.** `CheaperScansTest.bucketsThatNoZone…` and `aViewIsMadeBefore…`.
