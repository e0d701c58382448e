# A row that balances those above it was refused as a subtotal

**Found by** a test that was expected to fail.

**How it showed.** A journal without signs began with ten debits and their credit. The load was refused until it was given `--all-rows`.

**Cause.** The exact sum of ten or more varied amounts was [enough to doubt a line](../load-checks-first.md).

**Fix.** Inside a file, a line must also look unlike the others, or [have a word for totals](../totals-by-a-word.md).

**Cost.** Ten trades and their subtotal, in a report that numbers every line and names no total, have the same bytes, and now load. Journals are common, and such reports are not.

**Test.** `TrailersTest.aRowThatBalancesTheFirstTenLoads`.
