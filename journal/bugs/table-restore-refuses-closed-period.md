# `restore --table` failed for hours on a period that was closed east of UTC

**Found by** the tester of the operator's tools (a model).

**How it showed.** After all rows were sent: `the cut-off … is in the future`.

**Cause.** The restore ran `ALTER TABLE … CLOSE` in UTC, which checks the bound against the clock.

**Fix.** The procedure `restore_close` sets the saved bound without that check, so a cluster whose clock is behind takes it too. It costs nothing.

**Test.** `BackupGuardsTest.aPeriodThatWasClosedEast…`.
