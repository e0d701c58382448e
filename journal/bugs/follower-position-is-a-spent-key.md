# A follower whose position was a spent key's row got no rows and no error

**Found by** the tester who checked a record of clients' requests (a model).

**How it showed.** `WHERE _seq > (SELECT _seq FROM t WHERE d = 1 AND k = 50)` got `72000` just after day 1 had been closed and had expired. Half a minute later it gave no rows, although there were new ones.

**Cause.** The check looked for the row among the expired keys. A spent key has left them, and looked like one that never came. A position from `keys.*` was not checked.

**Fix.** A position that is sought by key and finds no row is refused if the key can lie below the spent bound. `SpentPositions` tells that from the scan's filter, and from the values that a join matches with the closed column.

**Cost.** A key of a spent period that never came is refused too, since nothing is left to tell the two apart. So is a missing position that leaves the closed column free.

**Test.** `SpentPositionsTest`.

**A gap in the fix.** The tester of the operator's fixes (a model) showed that a position from `keys.t` by a part of the key still gave no rows. `SpentPositionsTest.aPartOfTheKey…` failed before that was refused too.

**Open.** The tester of the last fixes (a model) found these. The causes were only read, and no fix was tried. `SpentPositionsTest` has the first three as known bugs, and `FollowingJobsTest.aRolesReportMayJoin…` the last.

| Query | Outcome | Cause |
|---|---|---|
| A position from `keys.c`, for a table without a floor | No rows and no error | `Followers.checkAllBut` skips the check. |
| A position by `arrival_time`, from a spent key at `current_date - 40` | The same | The `OR` of `ClockBounds` hides the key's condition. |
| A missing key of an open day, sought by the clock or through a role's view | A new, needless `72000` | The same, for the clock. |
| A role's join with an upper bound on `arrival_time` from a view | A needless refusal | `mayRun` refuses before the bound's direction is known. |
