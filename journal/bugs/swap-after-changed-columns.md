# A catch-up after `DROP COLUMN` shifted amounts, and a swap lost defaults

**Found by** two testers (models), each by itself. No release had it.

**How it showed.** A table was copied, and then dropped `fee`. The catch-up that the manual gives, `INSERT INTO next SELECT * ...`, put each amount into `fee`, and the swap passed: 120.00 for 300.00.
And a copy has no defaults, so after a swap a feed that leaves a column out stored NULL.

**Cause.** The check of copies was written when columns could only be added or renamed, and had no defaults.

**Fix.** Once a source has dropped a column, all of its columns go into a copy of it only if the INSERT names their places, or the names line up. Refusing only the swap would come too late, since the shifted rows win for good.
A first rule asked whether the drop came after the copy's link. The tester broke it: one right catch-up moved the link past the drop, and the next one shifted.
Another tester shifted values by the first fill of an empty copy, and by two columns that exchange their names. Both are refused now.
`Successor` also wants each of the source's defaults, with the same value.

**Tests.** `SuccessorOptionsTest.aCatchUpAfterADroppedColumn…` and `aCopyNeedsADefault…`.
