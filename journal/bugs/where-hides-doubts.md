# `--where` switched off two checks

**Found by** a tester (a model).

**How it showed.** With `--where desk=block`, `1.250` beside `980` was stored as 1.25, and a cut last amount as 12.00. Without it, both files were refused.

**Cause.** Both checks saw only the rows that were kept.

**Fix.** The ends of lines are watched where the file is split (`LastValues`). `WholeFiles` weighs the points of all rows. A later tester (a model) found the same in `where` over HTTP, where left-out rows now cast doubt too.

**Test.** `SameReadingTest.rowsThatAreLeftOutStillCastDoubt` and `rowsThatARequestLeavesOut…`.
