# A follower whose position was a spent key's row got no rows and no error

**Found by** the tester who checked a record of clients' requests (a model).

**How it showed.** `WHERE _seq > (SELECT _seq FROM t WHERE d = 1 AND k = 50)` got `72000` just after day 1 had been closed and had expired. Half a minute later it gave no rows, although there were new ones.

**Cause.** The check looked for the row among the expired keys. A spent key has left them, and looked like one that never came. A position from `keys.*` was not checked.

**Fix.** A position that is sought by key and finds no row is refused if the key can lie below the spent bound. `SpentPositions` tells that from the scan's filter, and from the values that a join matches with the closed column.

**Cost.** A key of a spent period that never came is refused too, since nothing is left to tell the two apart. So is a missing position that leaves the closed column free.

**Test.** `SpentPositionsTest`.

**A gap in the fix.** The tester of the operator's fixes (a model) showed that a position from `keys.t` by a part of the key still gave no rows. `SpentPositionsTest.aPartOfTheKey…` failed before that was refused too.

**More gaps.** The tester of the last fixes (a model) found these, and a wider test found the third row. `SpentPositionsTest` failed for each before its fix.

| Query | Outcome | Cause and fix |
|---|---|---|
| A position from `keys.c`, for a table without a floor | No rows and no error | The check ran only if a scan had void positions. It now also runs if one has spent keys. |
| A position from a key at `current_date - 40`, in a statement with `arrival_time` | The same, or a needless `72000` for an open day | The `OR` of `ClockBounds` hid the key's condition. A scan's terms that do not read `_seq` are now left alone. |
| A position by `arrival_time` from a joined key | No rows and no error | Only a constant key was sought again. Times and numbers now have one rule. |
| A missing key at `d > now() - interval '2 days'` | A needless `72000` | No condition is pushed down for a date beside a time. The comparison is now tried on the last spent day. |

**No fix for a missing key that a role seeks through a view.** A row of an open period can have expired too. Take two histories: in one the key came and expired, and in the other it never came. The view shows the same in both.
An error in only the first tells the role of a key that the view may have hidden, and no error lets the job miss rows. So both are refused. `SpentPositionsTest.soMayOneThatARoleSeeks…` is expected to fail.

**Closed in 0.8.0.** The check now [refuses what it cannot show to be right](../positions.md), and a report adds `AND _seq >= 0`. `SpentPositionsTest` holds that.
