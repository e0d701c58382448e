# A subscription with `start_time` skipped messages after retention

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** The start was offset 1, and Kafka deleted it unread. Offsets 2 to 4, with times before `start_time`, were neither stored nor named. Forgotten offsets and a reset of the group led there too. No release has it: it came with 6b1e5f1b.

**Cause.** The reader passes over messages until it meets one from `start_time` on. It went on waiting beyond a deleted range, which had held that message.

**Fix.** Any gap ends the wait, be it at the partition's beginning or inside a fetch.

**Test.** `OffsetAccountingTest.lateMessagesAreStoredOnceTheOneAtTheStartTimeIsDeleted`. A gap inside a fetch has no test.

**Cost.** Nobody can tell what a gap held. If it held only history, the history after it is stored too.
