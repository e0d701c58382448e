# `count(DISTINCT (a, b))` told equal arrays apart

**Found by** the tester of the operator's fixes (a model).

**How it showed.** Rows with `ARRAY[1.0]` and `ARRAY[1.00]` counted as two. PostgreSQL counts one.

**Cause.** A row is compared by its text, and only values outside arrays were given one spelling.

**Fix.** An array of numerics, floats or intervals in a counted row is refused with `0A000`, as an interval already was.

**Test.** `SqlPromisesTest.rowsWithEqualArrays…`, seen failing. **Cost.** That refusal.
