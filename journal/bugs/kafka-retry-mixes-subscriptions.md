# RETRY REJECTED went by the rows of an earlier subscription

**Found by** the feeds tester (a model).

**How it showed.** After a subscription was made again under its name, a retry took none of its five messages. Another stored a message from before its start.

**Cause.** `NAME_rejected` and `NAME_retried` outlive a subscription, and the retry read all their rows for the topic.

**Fix.** A subscription keeps the sequence number at which it was made, and counts only later rows. A further column would not fit the tables' keys.

**Test.** `OffsetAccountingTest.aRetryTakesAllOfItsOwnMessagesAndNoneOfAnEarlierSubscription`.

**Older subscriptions.** One from before the upgrade from 0.6.0 was finalized has no such number. If both tables have later ids than itself, they hold only its rows.
Otherwise its retry is refused until an admin gives `first_seq` and `first_retried_seq`. A retry that an earlier release accepted waits for them too. One number would not do:
under 0.6.0, a message that both subscriptions rejected has only the earlier one's row, which then must count while the earlier one's retry of it must not.
`OldSubscriptionsTest.aRetryTakesNoMessage…`, `aRetryTakesWhatAnEarlier…` and `aSecondRetry…` show it.

**Why the rows cannot tell.** Take two histories under 0.6.0 in which A is dropped, the topic is made anew, and B is made under A's name and later altered. In one, A had rejected a message of the old topic.
In the other, B rejected the same bytes, with the same offset and time, before the ALTER. The row names no topic id, and the ledger has forgotten A and B's first revision. Only in the second may the retry store it.

**Failed attempts.** 0.7.0 inferred the bounds from the last revision, the first start, and the time at which the fed table got its name. That stored a deleted topic's message, and passed over
what the earlier subscription had taken into another table. Those inferences are deleted, and the bounds that they left in the ledger are ignored.

Giving every row from before the last revision an error would have let a subscription that was mended by ALTER retry none of the messages that it was mended for.
Leaving out the offsets below its start [passed over its own messages](kafka-retry-skips-own-message-after-rewind.md).
