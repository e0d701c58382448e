# A closing balance was stored as a trade

**Found by** a test that was expected to fail.

**How it showed.** `Closing balance,1075` after `B1` and `B2` was loaded.

**Cause.** A line needed two signs, and this one holds neither count nor sum.

**Fix.** At a file's edge, a key of words or nines among codes is enough. Nothing tells it from `MANUAL-FEE,12`, so that is refused too, and `--skip-footer` settles both.

**Tests.** `TrailersTest.aWordAfterCodes…` and `aWordBeforeCodes…`.

**Cost.** Three files that the tests had as ordinary now need an option. A balance under a key like the rows', as `B3,1075`, is a row: the same bytes are an ordinary file.
