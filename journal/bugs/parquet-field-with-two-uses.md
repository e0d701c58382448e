# A Parquet field with two uses got one spelling

**Found by** the connectors tester (a model).

**How it showed.** Untyped bytes reached a text column as `\x584c4f4e`, and `--where op=c` left out every row. A field that only `--where` used was "a column without a name".

**Cause.** A field was printed once, for its first column.

**Fix.** `MappedRecords` spells shared bytes for each use, and drops a value that only a condition needed. To a condition, the double 1.0 is also `1`, as in Avro.

**Tests.** `ParquetReadingTest.eachUseOfAParquetField…`, `PartialLoadsTest`.
