# A join on a text key and an OR lost nearly all its matches

**Found by** the query tester (a model), against PostgreSQL.

**How it showed.** `ON a.venue = b.venue AND (a.ref = b.ref OR a.uti = b.uti)` gave about one match of 300, unless the query also read `b.venue`.

**Cause.** A join blanks the texts of its right side that neither its reader nor its other conditions use. The index for an `OR` computed the join's keys again, from those blanks.
The search for short cuts after [the NULL uuids](uuid-null-after-join.md) missed it, and no seeded query had a key beside an `OR`.

**Fix.** Columns that this index reads are not blanked. The only other index, of ranges, reads just the columns of its conditions.

**Test.** `JoinedNullsTest.aTextKeyBesideAlternatives…`. The seeded queries now have a key beside an `OR` and beside a range.

**Cost.** Such a join holds its key's text twice.
