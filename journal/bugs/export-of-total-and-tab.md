# An export of "Total" and a tab did not load

**Found by** the connectors tester (a model).

**How it showed.** `winnow load` refused such an export as a row of totals. And an upload of HTTP's CSV answer was refused if a row began with U+FEFF. Neither was released.

**Cause.** The writer asked the reader's tests only after a quick test of its own, which knew the space but no other white space. HTTP's answer was written
with COPY's quoting, which doubts nothing.

**Fix.** The quick test is gone: `Doubts.about` decodes the value and asks the very tests that the reader asks. HTTP's CSV is quoted as an export is.

**Tests.** `ExportReloadingTest.anExportOfAWordForTotalsLoadsWhateverSpaceFollowsIt`, `HttpTest.aCsvAnswerQuotesAValueThatBeginsWithAByteOrderMark`.

**Cost.** One string for each text value of an export, and for the first value of each line that `load` reads. It was not measured.
