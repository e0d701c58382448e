# Open: Parquet's and Avro's times of day become different texts

**Found by** the tester of the ways in (a model).

**How it shows.** There is no type for a time of day, so one goes into a text column. From Parquet, 14:30:00 becomes `14:30`, and half a second `.500`. From Avro they become `14:30:00` and `.5`. A trade with such a key that is sent in both formats counts twice.

**Cause.** `ParquetColumn` uses `LocalTime.toString`, and `WholeType` the ISO formatter.

**Why it stays.** The fix is one line, and worse than the bug. Tables have keys in each spelling, so after it a plain resend of the same file would count twice. A loader cannot tell a table that 0.6.0 filled from Parquet from one that it filled from Avro.

**Test.** `KeySpellingsTest.parquetsTimeOfDay…`, as a known bug.
