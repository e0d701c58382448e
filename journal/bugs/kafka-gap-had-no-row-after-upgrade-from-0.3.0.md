# After an upgrade from 0.3.0, messages that Kafka had deleted unread got no row

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** 0.3.0 stored offsets 0 to 9, and Kafka deleted up to 12. The new build stored 13, and `NAME_rejected` was empty. No release has it: it came with 6b1e5f1b.

**Cause.** A commit of 0.3.0 has no label, so it was ignored as a tool's. Reading began at the oldest offset that Kafka had at the upgrade.

**Fix.** Where CREATE SUBSCRIPTION stored no start, reading resumes at an unlabelled commit below the start that was found later, and so meets the gap.

**Test.** `OffsetAccountingTest.anUnlabelledCommitShowsAGapBeforeALateStartAndSkipsNothing`.

**Cost.** An unlabelled commit past the start is still ignored, since a tool's looks the same. So an upgrade straight from 0.3.0 reads all that Kafka retains once more, as duplicates.
