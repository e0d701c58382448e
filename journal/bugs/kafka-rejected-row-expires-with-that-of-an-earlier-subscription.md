# A rejected message loses its row when an earlier subscription's rows expire

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** A subscription was made again and rejected the same message. After only the first one's rows of `NAME_rejected` had expired, the message was neither stored nor named, and RETRY REJECTED passed it over.

**Cause.** The second row is a duplicate of the first. `Rejections.displaced` accepts the older winner, and a retry reads only winners.

**Open.** No fix has been tried.

**Test.** `OffsetAccountingTest.aRejectedMessageKeepsItsRowWhenThoseOfAnEarlierSubscriptionExpire`, a known bug.
