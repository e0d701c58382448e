# After the upgrade, retention expired nothing for one whole period

**Found by** the tester of the upgrade (a model), in the fix for [wrong clocks](wrong-clock-expires-a-table.md). No release had it.

**How it showed.** Rows that 0.6.0 had stored under a retention of 60 s stayed until 60 s after the upgrade. With 90 days, a table would have doubled. No alarm showed.

**Cause.** The first count of the time began at the last stamp, but with a watermark of 0. The stop for the upgrade then ended a stretch that seemed to hold no rows, so all older rows were taken to have come after it.
Every test had begun with a new cluster, where 0 is right.

**Fix.** The first count takes the watermark of that stamp. It costs nothing.

**Test.** `WrongClockTest.rowsOfAReleaseThatDidNotCountTheTimeKeepTheirAge`.
