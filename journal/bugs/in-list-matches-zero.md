# `IN` matched zeros if no listed value fitted the column

**Found by** the query tester (a model), against PostgreSQL.

**How it showed.** On `numeric(12,2)`, `amount IN (1.505, 2.505)` gave the rows with 0, and `NOT IN` dropped them.

**Cause.** The short cut for a few members ran over their whole array, which is padded with zeros if there are none.

**Fix.** The array is cut to the members. A search found no other loop over a vector's whole array.

**Test.** A case in `scalars.sql`.
