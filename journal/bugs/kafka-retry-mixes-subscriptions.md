# RETRY REJECTED went by the rows of an earlier subscription

**Found by** the feeds tester (a model).

**How it showed.** After a subscription was made again under its name, a retry took none of its five messages. Another stored a message from before its start.

**Cause.** `NAME_rejected` and `NAME_retried` outlive a subscription, and the retry read all their rows for the topic.

**Fix.** A subscription keeps the sequence number at which it was made, and counts only later rows. A further column would not fit the tables' keys.

**Test.** `OffsetAccountingTest.aRetryTakesAllOfItsOwnMessagesAndNoneOfAnEarlierSubscription`.

**Older subscriptions.** One from before the upgrade was finalized has no such number, but the ledger tells two things. If its rejected table has a later id than itself, it had no predecessor.
Otherwise, rows from its last revision on are its own, and the next ALTER keeps that number. An earlier row below its start is not stored: it gets an error in `NAME_retried` that names the remedy.
If it has never retried, all earlier outcomes are another's. `OldSubscriptionsTest.aRetryTakesNoMessage…` and `aRetryTakesWhatAnEarlier…` show it.

**What their rows cannot tell.** An earlier row at or past the start counts as its own, although it could be of a deleted topic of the same name. The retry then stores a message that this subscription never read.
`OldSubscriptionsTest.aRetryTakesNoMessageOfADeletedTopic` is expected to fail.

Take two histories under 0.6.0 in which A is dropped, the topic is made anew, and B is made under A's name and later altered. In one, A had rejected a message of the old topic.
In the other, B rejected the same bytes, with the same offset and time, before the ALTER. The row names no topic id, and the ledger has forgotten A and B's first revision. Only in the second may the retry store it.
Two things can still differ, and neither was tried. The broker may have the message, but not after its retention, and a retry needs no broker.
`sys.changes` has the time of B's CREATE, but by one node's clock, and only for 10,000 statements.

**Failed attempts.** Giving every row from before the last revision the error in `NAME_retried` made that test pass. But `aRetryTakesWhatAnEarlier…` then stored nothing.
By the same rule, a subscription that was mended by ALTER under 0.6.0 could retry none of the messages that it was mended for.

Leaving out the offsets below its start [passed over its own messages](kafka-retry-skips-own-message-after-rewind.md).

**If both retried under 0.6.0,** the later one passed over what the earlier one had taken, as the tester of the feed fixes (a model) showed. A table can be neither dropped nor renamed while it is fed, so outcomes from before it got its name are another's. They no longer count.
`OldSubscriptionsTest.aSecondRetryTakes…` failed before.

**Open.** If the later one's table is older than the earlier one's retry, that outcome still counts: `OldSubscriptionsTest.aSecondRetryFills…`. It could as well be the subscription's own, from before an ALTER. 0.6.0 keeps only the last revision and the last request, and forgets a dropped group's.
To try such a message again would store it twice if the map of its key has changed since.
After a remade topic, an own row can also lie below the first start, and then gets that error.
