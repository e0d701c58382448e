# A lost tail went unnoticed before a subscription had read a message

**Found by** the feeds tester (a model).

**How it showed.** A subscription started at offset 100. The partition was cut to 50 and grew to 130. Fifty new messages were neither stored nor named.

**Cause.** The start had no leader epoch, and a broker needs one to report that its log differs.

**Fix.** CREATE SUBSCRIPTION keeps the epoch of the message before each start. The leader's own epoch would report a false loss after a clean election, if it got no message.
A subscription from before the upgrade was finalized gets its epoch at its first fetch.

**Test.** `OffsetAccountingTest.aTailThatIsLostBeforeTheFirstMessageIsNoticed`.

**Cost.** About two more requests for each partition when a start is sought.

**Still open.** If a subscription from before the upgrade was finalized loses the tail before its first fetch, it skips the new messages below its start.
`OldSubscriptionsTest.aTailThatIsLost…` shows it.

**Why no fix is possible.** 0.6.0 stored only the offset. Take a start at 2, and a log of A in epoch 0, then B and C in epoch 1. Either the subscription was made after B, and B must not be stored.
Or it was made when the log was A, X, which then lost X, and B must be stored. The ledger and the broker's log are the same in both, and producers choose the messages' times.
