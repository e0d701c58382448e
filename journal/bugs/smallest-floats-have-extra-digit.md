# The smallest floats had one digit more than in PostgreSQL

**Found by** the groups tester (a model).

**How it showed.** `5e-324` was written `4.9e-324`.

**Cause.** Java's `toString` gives at least two digits.

**Fix.** A subnormal value has one digit if that reads back as the same.

**Test.** `RareValuesTest`, seen failing. **Cost.** None.
