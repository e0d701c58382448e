# A cut Avro file loaded, and old dates moved

**Found by** the connectors tester (a model).

**How it showed.** A file cut just after a block's count gave the block before it twice. An empty block was called damage. Spark's legacy 0001-01-01 became 0001-12-30 BC.

**Cause.** The library's `hasNext` is true after half a block's start, and false for an empty block. Only Parquet asked for the writer's calendar.

**Fix.** A block's stated size must fit the file before the library reads it. Avro's header goes to `LegacyCalendar` too. A decimal without digits is refused.

**Tests.** `MappedFilesTest.anAvroBlockMayBeEmpty…` and `oldAvroDates…`.
