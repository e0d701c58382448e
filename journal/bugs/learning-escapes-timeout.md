# Reports that timed out started learning, which no limit stopped

**Found by** a tester (a model).

**How it showed.** Three tries of a costly aggregate, with a timeout of 1 s, kept a core busy for minutes: first with the sample, and then with the projection.

**Cause.** An aggregate counted as soon as it was asked for. Its sample had no limit on time, and its cost was estimated from its size alone.

**Fix.** A statement that is cancelled takes its count back. A sample ends once it has used a second of processor time and 20 µs a row, and nothing is then learnt. Forgetting a projection stops its making.

**Cost.** See [the design](../reads-belong-to-queries.md#what-it-costs). Three statements that run at once and then time out still teach, so one scan of cheap rows can follow them.

**Test.** `LearningTest.statementsThatTimeOut…` and `anAggregateOfCostlyRows…`.
