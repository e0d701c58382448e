# `RETURNING` failed after its rows were stored, if the table had just been renamed

**Found by** a tester (a model), as a lead. It repeated on a real node. No release had it.

**How it showed.** `ALTER TABLE r RENAME TO s; INSERT INTO s ... RETURNING id` stored the rows, and then failed with `22023`.

**Cause.** `RETURNING` reads its rows by their `_seq`. They lie just below the number at which the table got its name, so the check of positions took the read for a job's from before a swap.

**Fix.** That read is not checked as a position. It already makes sure of its table's id, and now fails by itself if its rows expire meanwhile.

**Test.** `ReturningTest.itReturnsRowsThatCome…`.
