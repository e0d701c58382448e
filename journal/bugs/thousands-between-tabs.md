# `winnow load` stored a German `1.250` between tabs as 1.25

**Found by** the tester of the clients (a model), as a lead.

**Cause.** If no number shows the decimal mark, a point is assumed. Of a file's form, only semicolons cast doubt on that.

**Fix.** So does a date such as `31.01.2026` among the rows from which the mark is told.

**A second fix.** `1.250` beside `980` in one column is refused between any delimiters, also over HTTP (`PointCheck`). A program that writes three decimals writes them for all.

**The limit.** A column whose numbers all have three decimals has the bytes of an export of `numeric(10,3)`, which must load again. Refusing whatever shows no mark would refuse every short list of prices. docs/guide/files.md states the rule.

**Cost.** A file with such dates, and only numbers such as `1.250` that do mean a fraction, needs `--decimal-mark .`.

**Tests.** `FileReadingTest.aPointIsNotAssumedBesideDates…` failed before. `SameReadingTest` has the second fix, and `aLonePointBetweenTabs…` the limit.

**What the fix missed.** It looked only at columns of dates. The tester of the last file fixes (a model) stored 13.75 for 13,750 with the dates in a text column, a skipped one, or a table that the load made. Now any cell counts.
