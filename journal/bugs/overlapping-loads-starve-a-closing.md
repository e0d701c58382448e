# Loads that overlapped kept a closing, rename or drop waiting for ever

**Found by** the manual's reviewer (a model), as caveat 38.

**How it showed.** Three feeds each sent 220,000 rows again and again. `ALTER TABLE ... CLOSE` ran into its timeout of 40 s, and `close_after` closed nothing in 60 s.

**Cause.** Such a change needs a moment in which no large transaction is showing in its table, and only waited for one.

**Fix.** Once all the loads that a change first met have ended and it is still refused, `BacklogWait` asks for the pause that backups use. `close_after` waits in the same way, a second at a time.

**A wrong guess.** The first two tests passed without the fix. Their loads showed almost as fast as they were sent, which left gaps.

**Cost.** New large loads of any table wait until those that are showing have ended. A `close_after` of seconds on such a table asks for that again and again.

**Test.** `OverlappingLoadsTest`, both cases seen failing.

**A gap in the fix.** The tester of the feed fixes (a model) put a closing into a transaction with 900,000 rows of its own. With the test's slow rounds it ran into its timeout.
The pause ended as soon as no load was showing. Each try sends its rows anew, so the feeds' smaller loads were committed first.

A transaction now holds the pause until it has ended. In case its node dies, the hold lapses once no load has been showing for 4 s plus twice the time of its last try.
So large loads of all tables wait for one try longer. The property's value carries that time, and 0.6.0 ignores the property. `aClosingThatComesWithManyRowsEnds` was seen failing.
