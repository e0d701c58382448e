# A lost tail went unnoticed before a subscription had read a message

**Found by** the feeds tester (a model).

**How it showed.** A subscription started at offset 100. The partition was cut to 50 and grew to 130. Fifty new messages were neither stored nor named.

**Cause.** The start had no leader epoch, and a broker needs one to report that its log differs.

**Fix.** CREATE SUBSCRIPTION keeps the epoch of the message before each start. The leader's own epoch would report a false loss after a clean election, if it got no message.
It does so before the upgrade is finalized too, since 0.6.0 keeps an option that it does not know. A subscription that 0.6.0 made gets its epoch at its first fetch.

**Test.** `OffsetAccountingTest.aTailThatIsLostBeforeTheFirstMessageIsNoticed`.

**Cost.** About two more requests for each partition when a start is sought.

**A start that 0.6.0 found.** If the partition has no commit, and a later leader than the first wrote the message before the start, a row in `NAME_rejected` says that messages may lie unread, and how to read them.
It can be a false alarm. `OldSubscriptionsTest.aTailThatIsLost…` and `aStartWithoutAnEpoch…` show both kinds of start.

**Why they cannot be stored.** 0.6.0 stored only the offset. Take a start at 2, and a log of A in epoch 0, then B and C in epoch 1. Either the subscription was made after B, and B must not be stored.
Or it was made when the log was A, X, which then lost X, and B must be stored. The ledger and the broker's log are the same in both, and producers choose the messages' times.
