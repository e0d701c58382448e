# Open: spent keys beside a far date stay on disk for ever, as old times did

**Found by** the reviewer of the manual (a model), as [caveat 43](../caveats.md). Weakening ten-years.md was no fix, and is undone.

**How it showed.** One row of 9999 kept 499 spent keys. The file of times kept its size after the only table was dropped.

**Cause.** A stub goes only whole, once its greatest value is spent. Nothing removes a page of times.

**Times are [fixed](../forgetting-names-and-times.md),** as `OldTimesTest` shows.

**No fix was tried for the stubs.** A stub is stretches of its segment's bytes under the segment's checksum, and its rows are addressed by their places. One with fewer keys is a new kind of file,
which exclusion sets, the key index, volumes, `verify`, backups and the bucket must all learn.

**Test.** `SpentKeysTest.oneFarDate…`, as a known bug.
