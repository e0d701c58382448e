# No alarm tells of live rows of which only stubs are left

**Found by** the tester of the operator's fixes (a model). **Open.** 0.6.0 has no alarm either.

**How it shows.** All holders cut expired rows down to their keys, and `ledger.accept_damage` then loses the expiry. Reads fail with `57P03`, and the status shows missing copies but no alarm. Expiring the rows again mends it.

**Cause,** only read. `Download` takes a stub for a passing failure, since its source may know of an expiry first. So the rows never count as lost.

**Attempts.** None yet.

**Test.** `LostExpiryTest.rowsOfWhichOnlyStubsAreLeftCountAsLost`, expected to fail.
