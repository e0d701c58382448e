# A catch-up after `DROP COLUMN` shifted amounts, and a swap lost defaults

**Found by** two testers (models), each by itself. No release had it.

**How it showed.** A table was copied, and then dropped `fee`. The catch-up that the manual gives, `INSERT INTO next SELECT * ...`, put each amount into `fee`, and the swap passed: 120.00 for 300.00.
And a copy has no defaults, so after a swap a feed that leaves a column out stored NULL.

**Cause.** The check of copies was written when columns could only be added or renamed, and had no defaults.

**Fix.** Once a source has lost a column, a query of it that would put a column of the copy's into another is refused before it stores a row. Refusing only the swap would come too late, since the shifted rows win for good.
`Successor` also wants a default wherever the source has one.

**Tests.** `SuccessorOptionsTest.aCatchUpAfterADroppedColumn…` and `aCopyNeedsADefault…`.
