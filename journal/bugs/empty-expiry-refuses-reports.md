# An expiry of no rows refused reports for good

**Found by** a tester of c6ed313f (a model), whose housekeeping expired all tables while one was young.

**Cause.** `EXPIRE BEFORE` set a floor although no row lay below it, and a table with a floor has its reports' positions checked.

**A first fix was undone** (a39b4744). It gave a table no floor if no row had ever lain below the cut-off. `ShortPromiseCheckTest` then failed in one of three full checks, with `EXPIRY_IS_EXACT`.
Its first two cut-offs, 84 and 118, happened to come before the table's first row, 218. A later read from 84 was answered whole, where the manual and the checker want a start below an acknowledged floor refused.

**Fix.** The floor stays, and a plain `_seq >= n` below it is refused as before. All other tests of numbers and times pass until a row has really expired, since their answers lack nothing.
After a restore they are checked anyway.

The same tester met hints that misled. The one to add a bound could not be followed by a view's reader, and now names the view and the setting. Four others, of `winnow load` and `ALTER MATERIALIZED VIEW`, named a wrong cause or step.

**Tests.** `PositionFormsTest.anExpiryOfNoRows…` and `aViewsReaderGetsAHint…`.
