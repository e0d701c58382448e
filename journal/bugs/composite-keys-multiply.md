# A look-up of many keys with one long part was refused for memory

**Found by** the fixer of [huge keys](look-up-of-a-huge-key.md) (a model), by reading.

**How it showed.** `a = <8 kB> AND b = ANY (<60,000 numbers>)` on a key of `(a, b)` got `53200`, on a table of two rows.

**Cause.** The look-up wrote out each combination, and was limited by their number only.

**Fix.** Past 8 MB of keys the table is scanned instead. That also bounds what one request asks of a smaller node.

**Cost.** Tens of thousands of long keys at once are no longer sought in the index.

**Test.** `UnequalNodesTest.aLongValueIsNotCopied…`, which failed without the fix.
