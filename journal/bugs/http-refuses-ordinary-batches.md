# HTTP refused ordinary batches as totals

**Found by** a tester (a model), and by the reader (a model) who listed the known bugs.

**How it showed.** Quantities of 300, 500 and 800 got status 400 at every resend. So did two JSON rows with ids of two forms and one equal number.
Prices with three decimals were refused beside the address `10.1.20.5`.

**Cause.** HTTP ran a load's comparisons on batches that feeds cut anywhere. The pattern for dates with points checked no day or month, and took anything after the year.

**Fix.** HTTP [compares no sums](../totals-by-a-word.md). A date must have a valid day and month. `winnow promises` no longer sends a refused batch again with `all_rows=true`.

**Tests.** `OrdinaryBatchesTest` and `SameReadingTest.anOrdinaryFileGivesTheSameRows`.
