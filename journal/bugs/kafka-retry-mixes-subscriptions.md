# RETRY REJECTED went by the rows of an earlier subscription

**Found by** the feeds tester (a model).

**How it showed.** After a subscription was made again under its name, a retry took none of its five messages. Another stored a message from before its start.

**Cause.** `NAME_rejected` and `NAME_retried` outlive a subscription, and the retry read all their rows for the topic.

**Fix.** A subscription keeps the sequence number at which it was made, and counts only later rows. A further column would not fit the tables' keys.

**Test.** `OffsetAccountingTest.aRetryTakesAllOfItsOwnMessagesAndNoneOfAnEarlierSubscription`.

**Still open.** A subscription from before the upgrade was finalized has no such number, and `sys.changes` has only a node's time of day for it.
It goes by all rows of both tables, and so can store a message from before its start. `OldSubscriptionsTest.aRetryTakesNoMessage…` shows it.

**Failed attempt.** Leaving out the offsets below its start [passed over its own messages](kafka-retry-skips-own-message-after-rewind.md).
