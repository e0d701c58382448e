# Stubs counted as copies of rows whose expiry was lost

**Found by** the operator's-tools tester (a model).

**How it showed.** After `ledger.accept_damage` lost an expiry, a drain gave up the only whole copy. Every scan then failed, with no alarm.

**Cause.** A stub has its segment's name and checksum, and nothing asked whether the ledger had freed its rows.

**Fix.** A stub of rows that are not freed is a damaged copy. A start with `ledger.accept_damage` looks for them, and so do the scrubber and a holder that vouches. A download passes over such a source.

**Test.** `LostExpiryTest`.

**Cost.** That start opens every segment once.
