# Open: old times, and spent keys beside a far date, stay on disk for ever

**Found by** the reviewer of the manual (a model), as [caveat 43](../caveats.md). Weakening ten-years.md was no fix, and is undone.

**How it showed.** One row of 9999 kept 499 spent keys. The file of times kept its size after the only table was dropped.

**Cause.** A stub goes only whole, once its greatest value is spent. Nothing removes a page of times.

**No fix was tried,** since both change formats. A stub's rows are addressed by their places, in exclusion sets and the key index. Times need a first page in the ledger, which voters, drains and backups all respect.

**Tests.** `SpentKeysTest.oneFarDate…` and `OldTimesTest`, as known bugs.
