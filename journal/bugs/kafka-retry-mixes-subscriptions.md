# RETRY REJECTED went by the rows of an earlier subscription

**Found by** the feeds tester (a model).

**How it showed.** After a subscription was made again under its name, a retry took none of its five messages. Another stored a message from before its start.

**Cause.** `NAME_rejected` and `NAME_retried` outlive a subscription, and the retry read all their rows for the topic.

**Fix.** A subscription keeps the sequence number at which it was made, and counts only later rows. A further column would not fit the tables' keys.

**Test.** `OffsetAccountingTest.aRetryTakesAllOfItsOwnMessagesAndNoneOfAnEarlierSubscription`.

**Older subscriptions.** One from before the upgrade was finalized has no such number, and `sys.changes` has only a node's time of day for it. Its retry leaves out the offsets below its start,
unless their rows follow a note of its own: only a lost topic or tail takes it there. `OldSubscriptionsTest.aRetryTakesNoMessage…` shows both.

**Still open.** Once `NAME_rejected` has a floor, such a note may be gone. To pass over its own message would be worse than to store an earlier one, so all rows count again:
`OldSubscriptionsTest.aRetryAfterAnExpiry…`. Such a subscription also goes by all rows of `NAME_retried`.
