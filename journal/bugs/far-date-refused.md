# A timestamp could not be compared with a date beyond all timestamps

**Found by** the queries tester (a model). **How it showed.** `now() < date '5000000-01-01'` failed with `22008`.

**Cause.** The date was cast.

**Fix.** In a comparison with a timestamp, and only there, `FarDates` makes such a date one time after the last.

**An attempt that was undone.** Folding every such cast to that time made two different far dates equal.

**Tests.** `FarDatesTest`, against PostgreSQL, and `SqlPromisesTest.aTimestampIsSought…`. The first fix had missed the elements of `= ANY`.

**A second gap.** The tester of the operator's fixes (a model) showed that a computed array was still cast. `ArraySearch` now treats its elements in the same way. `SqlPromisesTest.aTimestampIsSoughtInAComputedArray…` and `FarDatesTest` failed before.
