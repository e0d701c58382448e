# Open: spent keys beside a far date stay on disk for ever, as old times did

**Found by** the reviewer of the manual (a model), as [caveat 43](../caveats.md). Weakening ten-years.md was no fix, and is undone.

**How it showed.** One row of 9999 kept 499 spent keys. The file of times kept its size after the only table was dropped.

**Cause.** A stub goes only whole, once its greatest value is spent. Nothing removes a page of times.

**Times are [fixed](../forgetting-names-and-times.md),** as `OldTimesTest` shows.

**Volumes are mended.** Archived stubs go a volume at a time, so one far date kept 1,024 stubs. A segment whose greatest time lies above that of most of the newest is now left out, and joins a volume of such segments.
That needs no clock and no new format. It works only where the closed column is the one whose span the ledger has.

**The stub itself still stays.** Three ways were followed through the code, and none was built:

| Way | What stands in it |
|---|---|
| Copy the unspent rows to a new extent, as a restore packs keys, and forget the old stub | A rebuilt copy of a key shard would name another extent and offset than its siblings, and verdicts carry a digest of those for superseded rows. The bucket knows saved rows by their extent, so it would save these twice. |
| Keep the extent, and write one constant over the spent keys | The checksum changes, which volumes and checkpoints have fixed. |
| Drop the blocks whose keys are all spent, under the same checksum | The ledger counts forgotten rows by whole stubs, and `verify` and backups check their reads against those counts. |

The last looks best, since each holder can do it alone and archived stubs need nothing more. It first needs `keys.*` to hide spent keys by their value, which would also mend [the restore's refusal](restore-revives-forgotten-keys.md).
Hiding them alone would make the test below pass and free no byte.

**Tests.** `SpentKeysTest.oneFarDateKeepsNoOtherStub…`, and `oneFarDateKeepsNoSpentKeys…` as a known bug.
