# Parquet's and Avro's times of day became different texts

**Found by** the tester of the ways in (a model).

**How it showed.** There is no type for a time of day, so one goes into a text column. From Parquet, 14:30:00 became `14:30`, and half a second `.500`. From Avro they become `14:30:00` and `.5`. A trade with such a key that was sent in both formats counted twice.

**Cause.** `ParquetColumn` used `LocalTime.toString`, and `WholeType` the ISO formatter.

**Fix.** The table has one spelling for its keys, which every format uses. For a new table it is Avro's. For [an old one](../old-tables.md), such a key is refused until an admin states it.
The fix of 0.7.0 only had each Parquet load choose by `--time-of-day`, so Avro's `14:30:00` still passed a stored `14:30`.

**Not chosen.** To change the spelling unasked would make a plain resend of an old file count twice. To ask the table which spelling it has would need a right to read it and a scan of all its keys, and two first loads could race.

**Why it must be stated.** Take two tables: 0.6.0 filled one from Parquet, and the other from CSV in which `14:30` and `14:30:00` are different ids. They hold the same bytes, and the next row `14:30:00` must lose in one and win in the other.

**Tests.** `KeySpellingsTest` and `OldFactsTest`.
