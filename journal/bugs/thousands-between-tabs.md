# `winnow load` stored a German `1.250` between tabs as 1.25

**Found by** the tester of the clients (a model), as a lead.

**Cause.** If no number shows the decimal mark, a point is assumed. Of a file's form, only semicolons cast doubt on that.

**Fix.** So does a date such as `31.01.2026` among the rows from which the mark is told.

**What is left.** A file with neither. Its bytes are those of an export of `numeric(10,3)` with values below 1,000, which must load again. Refusing both was not tried, for that reason.

**Cost.** A file with such dates, and only numbers such as `1.250` that do mean a fraction, needs `--decimal-mark .`.

**Tests.** `FileReadingTest.aPointIsNotAssumedBesideDates…` failed before. `aLonePointBetweenTabs…` is expected to fail.

**What the fix missed.** It looked only at columns of dates. The tester of the last file fixes (a model) stored 13.75 for 13,750 with the dates in a text column, a skipped one, or a table that the load made. Now any cell counts.
