# RETRY REJECTED passed over a subscription's own messages

**Found by** the tester of the feed fixes (a model). It was never released.

**How it showed.** Under 0.6.0, a group's offsets were set back from outside, and a message below the start was rejected. After the upgrade, a retry neither stored it nor recorded a try.

**Cause.** To keep [an earlier subscription's messages](kafka-retry-mixes-subscriptions.md) out, the retry left out offsets below the start unless a note of a loss came first. 0.6.0 obeys such a commit, and writes no note.

**Fix.** That rule is undone. The row does not say which subscription wrote it, and to pass over one's own message is worse than to store an earlier one.

**Since then,** a subscription that may have had a predecessor [must be told where its rows begin](kafka-retry-mixes-subscriptions.md).

**Test.** `OldSubscriptionsTest.aRetryTakesItsOwnMessageFromBelowItsStart`.
