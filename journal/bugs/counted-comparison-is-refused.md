# `count(_seq > n)` was refused below the floor

**Found** before 0.6.0, which listed it as a known issue.

**How it showed.** The query failed with `72000`, although it counts every row that is left.

**Cause.** An aggregate's argument was a bound if it is NULL, 0 or false below n. But `count` counts false too.

**Fix.** For `count`, a comparison is a bound only where an operand is NULL below one. `count(_seq > n OR NULL)` is still refused.

**Not a bug.** The same entry named a report of how far each job is behind. One that counts the rows from each job's position does miss the expired ones, and is the statement of a job that counts. `watermark() - position` is not refused.

**Test.** `ExpiryTest.aComparisonThatIsOnlyCounted…`.
