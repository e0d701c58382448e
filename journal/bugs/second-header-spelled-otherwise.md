# A second header was stored, and the rows below it got swapped columns

**Found by** a tester (a model).

**How it showed.** In a table of only text, `Book ID,Trade ID` below `trade_id,book_id` became a row, by `winnow load` and HTTP. Ten resent trades counted twice.

**Cause.** A first header is matched whatever its case, spaces and punctuation. A later one was compared almost letter by letter.

**Fix.** Both go through `ColumnNames`. A load also took any header in quotes for an export's marked row. It now refuses one.
An export marks a row that has the header's letters in any order by quotes around only one value. Such a row in an earlier release's export needs `--all-rows`.
A line in which most values name columns, the key among them, counts too, since the second file may have renamed one.

**What failed.** Telling a header from a marked row by quotes in the next line. A tester (a model) passed it with a NULL there.

**Tests.** `FileReadingTest.aFileWithTwoReadingsIsRefused` and `SameReadingTest.aFileInDoubtStoresNothing`.
