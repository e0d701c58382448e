# The promise check excused errors with no fault, and never struck a zone

**Found by** a reader of the manual's caveats (a model).

**How it showed.** `winnow promises` passed on a release that [lost rows with one site](rows-acknowledged-in-one-site.md). It would also have passed a healthy cluster that refused most calls with `57P03`.

**Cause.** Faults chose their victims without regard to zones, and never more than F. Retryable errors outside faults were only counted.

**Fix.** Such an error now breaks `NO_ERROR_WITHOUT_A_FAULT`. The faults `cut_zone`, `pause_zone`, `destroy_zone` and `strand` strike a zone, and a run that lists one has three zones.
`strand` first lowers F until a zone could hold all copies, so five nodes are enough to show what otherwise takes fifteen.
With the server of 0.6.0 it broke `THE_CLUSTER_RECOVERS` and `THE_TABLE_CAN_BE_READ`, in its one run.

**A wrong guess.** The first form blamed the cluster for `40003` after a COMMIT that the client itself had given 1 to 40 ms. That outcome is now expected there, beside `57014`.

**Tests.** `DoctoredHistoryTest.aRetryableErrorIsCaught…` and `ZonePromiseCheckTest`. Four doctored histories had such errors for other purposes, and now have a fault that explains them.

**Cost.** A run of all faults takes about 80 s longer, and `./check` about a minute.
