# A later restore numbered below an earlier one

**Found by** the operator's-tools tester (a model).

**How it showed.** A restored cluster was restored again, and then the first backup was. The watermark fell by 2^40, and a job that followed a table saw no more rows.

**Cause.** The first number was the clock's plus 2^40 for each earlier gap, which is worth 18.6 hours.

**Fix.** It depends on the clock alone, unless that is behind the backup. A fixed head start keeps it above up to eight generations of restores by 0.6.0.

**Test.** `RestoredNumbersTest`.

**Cost.** For 5.4 days after a restore through this release, one through 0.6.0 numbers lower.
