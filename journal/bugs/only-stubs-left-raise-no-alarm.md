# No alarm told of live rows of which only stubs were left

**Found by** the tester of the operator's fixes (a model). 0.6.0 has no alarm either.

**How it shows.** All holders cut expired rows down to their keys, and `ledger.accept_damage` then loses the expiry. Reads fail with `57P03`, and the status shows missing copies but no alarm. Expiring the rows again mends it.

**Cause.** `Download` took a stub for a passing failure, since its source may know of an expiry first. So the rows never counted as lost.

**Fix.** It then reads the ledger afresh. If the rows are still live, the source's copy counts as damaged.

**Test.** `LostExpiryTest.rowsOfWhichOnlyStubsAreLeftCountAsLost`.
