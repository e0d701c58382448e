# A view of `latest` that is behind is slower than its query

**Found by** a developer (a model), under [a flood of amendments](../amendments.md).

**How it showed.** With 1.5 million scattered amendments of 3 million trades to go, one account took 1.7 s from the view and 17 ms from the table.

**Cause.** The keeper computed the missing changes for each reader, in passes that each decode much of the table.

**First fix.** It refuses if it lacks over 100,000 rows and a 16th of the table, by the ledger's counts. The reader then reads the table.
Below that share the view could still be the slower way, since the ledger does not know how many new rows are amendments.

**Second fix.** The keeper does know: each long step counts the rows that it takes back. It prices one at 300 scanned rows, and refuses to fill a gap, or to keep a reader waiting, where that passes the table's size.
The first read of a flood can still be slow, if no step has yet seen it. The view falls behind as before.

**Cost.** After a large load without amendments, the table may be read where the new rows alone would have been quicker. So it may after many amendments that lie close together.

**Test.** `AllAmendedTest.aViewFarBehind…`.
