# A flipped bit in a Parquet page's header gave keys other rows' values

**Found by** the operator tester (a model), in 0.4.0 too.

**How it showed.** `winnow load` exited with 0 after 49,488 of 50,000 rows, and 30,000 of those had another row's value.

**Cause.** A page's checksum does not cover its count of values. The library reads each column by itself, and ends with the shortest.

**Fix.** `ParquetPages` adds up each column's pages against the footer before any row is sent.

**A gap of that fix**, found by the tester of the SQL fixes (a model). Where a file has an offset index, the library takes the pages from that, and one flipped bit there left out a page. The index must now name the
same pages. Test: `aParquetIndexThatMissesAPageIsRefusedBeforeAnyRow`.

**Not chosen.** Comparing the number of rows at the end: the wrong rows would have won their keys by then.

**Test.** `ParquetReadingTest.aParquetPageWithAnotherCountThanItsRowsIsRefusedBeforeAnyRow`.

**Cost.** One small read for each page. Damage to the values of a file without checksums still cannot be seen.
