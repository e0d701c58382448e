# An expiry of no rows refused reports for good

**Found by** a tester of c6ed313f (a model), whose housekeeping expired all tables while one was young.

**Cause.** `EXPIRE BEFORE` set a floor although no row lay below it, and a table with a floor has its reports' positions checked.

**Fix.** A table that never had a row below the cut-off gets no floor. One that has a floor still moves it, since that may pass a closing and so spend keys.

**Test.** `PositionFormsTest.anExpiryOfNoRows…`.
