# Open in part: a view of `latest` that is behind is slower than its query

**Found by** a developer (a model), under [a flood of amendments](../amendments.md).

**How it showed.** With 1.5 million scattered amendments of 3 million trades to go, one account took 1.7 s from the view and 17 ms from the table.

**Cause.** The keeper computed the missing changes for each reader, in passes that each decode much of the table.

**Fix.** It refuses if it lacks over 100,000 rows and a 16th of the table, by the ledger's counts. The reader then reads the table.

**Still open.** Below that share the view can still be the slower way. The ledger does not know how many new rows are amendments, or how scattered.

**Cost.** After a large load without amendments, the table may be read where the new rows alone would have been quicker.

**Test.** `AllAmendedTest.aViewFarBehind…`. Its first part, at 6%, is a known bug.
