# An expiry of no rows refused reports for good

**Found by** a tester of c6ed313f (a model), whose housekeeping expired all tables while one was young.

**Cause.** `EXPIRE BEFORE` set a floor although no row lay below it, and a table with a floor has its reports' positions checked.

**Open. A fix was tried and undone** (a39b4744). It gave a table no floor if no row had ever lain below the cut-off. `ShortPromiseCheckTest` then failed in one of three full checks, with `EXPIRY_IS_EXACT`.
Its first two cut-offs, 84 and 118, happened to come before the table's first row, 218. A later read from 84 was answered whole, where the manual and the checker want a start below an acknowledged floor refused.

**Left to try.** Keep the floor, and let only the refusal of unknown forms wait until a row has really expired.

**Test.** `PositionFormsTest.anExpiryOfNoRows…`, which is expected to fail.
