# `verify` could call a table wrong that was dropped during the audit

**Found by** a reviewer of the fixes (a model), by reading.

**How it showed.** Only in a test. A table with forgotten keys has fewer rows in `keys.*` than the ledger numbered. If it was dropped between its last slice and its report, those rows counted as missing, which gives `WRONG`.

**Cause.** `ListedTable` gave 0 for every number of a table that was gone.

**Fix.** It fails with `42P01`, as a read of that table does.

**Test.** `CommandsDuringExpiryTest.anAuditGivesNoVerdictOnATableThatWasDropped…`.
