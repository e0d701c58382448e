# A second header was stored, and the rows below it got swapped columns

**Found by** a tester (a model).

**How it showed.** In a table of only text, `Book ID,Trade ID` below `trade_id,book_id` became a row, by `winnow load` and HTTP. Ten resent trades counted twice.

**Cause.** A first header is matched whatever its case, spaces and punctuation. A later one was compared almost letter by letter.

**Fix.** Both go through `ColumnNames`. A load also took any header in quotes for an export's marked row. It now refuses one if the next line has needless quotes too.
An export marks a row that has the header's letters in any order.
A line in which most values name columns, the key among them, counts too, since the second file may have renamed one.

**Tests.** `FileReadingTest.aFileWithTwoReadingsIsRefused` and `SameReadingTest.aFileInDoubtStoresNothing`.
