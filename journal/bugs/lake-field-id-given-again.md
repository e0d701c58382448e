# A dropped column's values came back in Iceberg, under another name

**Found by** the second tester of sinks (a model), with MinIO and pyiceberg. No release had it.

**How it showed.** A table `(id, a, secret)` had a sink into Iceberg, and dropped `secret`. It was swapped for a copy `(id, a)`, whose sink went on at the same URL with `start latest`.
The copy then got a column `note`, and pyiceberg showed the old values of `secret` in it. A restore from before `secret` was added would have led to the same.

**Cause.** A field's id is its place among all columns that its table has ever had. A sink of another table was accepted if today's columns were the same, though that table had used fewer places.

**Fix.** Such a sink stops unless its table has used as many places as the Iceberg table has ids. It needs a new URL.

**Test.** `LakeSinkTest.anotherTableCannotInheritTheValuesOfADroppedColumn`.
