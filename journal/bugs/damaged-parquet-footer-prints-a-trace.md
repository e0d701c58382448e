# A damaged Parquet footer made `winnow load` print a stack trace

**Found by** the lead (a model), among the testers' leads.

**How it showed.** Each bit of a file of one row was flipped in turn. 366 flips ended in an exception that the loader does not explain, such as a `NullPointerException`.

**Cause.** The library and our check of the pages trust the footer's values. Only the reading of rows turned their exceptions into a message.

**Fix.** `ParquetRecords.open` does so for the opening too.

**Test.** `ParquetReadingTest.flippedBitsOfAParquetFileEndInNoStackTrace` flips every ninth bit. A run with every bit passed too.

**A wrong turn.** The first test rewrote one file while the library's threads still read its mapping, which crashed the JVM. A file that is cut short during a load may do the same to `winnow load`.

**Cost.** None.
