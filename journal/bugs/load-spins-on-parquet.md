# `load` spun for ever on a damaged Parquet file

- **Found by** the connectors tester (a model), on `nation.dict-malformed.parquet`.
- **How it showed.** The load used a core and never ended.
- **Cause.** When a page runs past the length that the footer gives its column, the Parquet library reads no bytes at the column's
  end, and tries again. The dictionary's offset was blamed first, but a length that is too short is enough.
- **Fix.** `ParquetInput` counts empty reads and ends the loop with an error. Such a file is refused, although some readers mend it.
- **Test.** `ParquetReadingTest.aParquetPageThatRunsPastItsColumnIsRefused`, on a file that it makes. The original file was not run.
- **Cost.** None.
