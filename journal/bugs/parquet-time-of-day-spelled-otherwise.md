# A time of day from Parquet was spelled unlike Avro's

**Found by** the feeds tester (a model).

**How it showed.** 14:30:00 became the text `14:30` from Parquet, and `14:30:00` from Avro. With that in the key, a resend in the other format counted twice.

**Cause.** Parquet's reader fell back on Java's `toString`.

**Fix.** Both use `ValueText.timeOfDay`.

**Cost.** Such a key that an earlier release loaded from Parquet does not exclude its resend. To change Avro's spelling would cost the same, and leave both unlike CSV's.

**Test.** `LakeFilesTest.aTimeOfDayIsSpelledAsInAvro`.
