# A rejected message loses its row when an earlier subscription's rows expire

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** A subscription was made again and rejected the same message. After only the first one's rows of `NAME_rejected` had expired, the message was neither stored nor named, and RETRY REJECTED passed it over.

**Cause.** The second row is a duplicate of the first. `Rejections.displaced` accepts the older winner, and a retry reads only winners.

**Fix.** A winner from before the subscription's first number counts as another's, so the new row moves to the next microsecond. A retry reads just the winners from that number on.

**Cost.** A message has a row for each subscription that rejected it. A subscription from before the upgrade was finalized [has no first number](kafka-retry-mixes-subscriptions.md), and goes by its last revision instead. If that was an ALTER, a message that it reads again can get a second row.
What 0.6.0 itself rejected twice still has one row.

**Tests.** `OffsetAccountingTest.aRejectedMessageKeepsItsRowWhenThoseOfAnEarlierSubscriptionExpire`. `OldSubscriptionsTest.aRejectedMessageKeepsItsRow…` shows it for an older one.
