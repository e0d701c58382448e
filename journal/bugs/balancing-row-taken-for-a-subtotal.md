# A row that balances those above it is refused as a subtotal

This bug is open.

**Found by** a test that is expected to fail.

**How it showed.** A journal without signs began with ten debits and their credit. The load was refused until it was given `--all-rows`.

**Cause.** The exact sum of ten or more varied amounts is [enough to doubt a line](../load-checks-first.md).

**Why no fix is possible.** Ten trades and their subtotal, in a report that numbers every line, have the same bytes. One file must load and the other must not.
A refusal stores nothing and names its remedy, while a stored subtotal counts money twice for good.

**Test.** `TrailersTest.aRowThatBalancesTheFirstTenLoads`.
