# CONFIRM TIME expired fresh rows, if slow clocks were put right during a change of leader

**Found by** the tester of the upgrade (a model), in the fix for [wrong clocks](wrong-clock-expires-a-table.md).

**How it showed.** Clocks that were far behind were put right by a rolling restart. `ALTER CLUSTER CONFIRM TIME` then expired 1,000 rows that were half a minute old, under a retention of 90 days.

**Cause.** A confirmation counts a jump as time that has passed only if the cluster may have been stopped during it. A leader ruled that out only once it had saved a count of its own, up to a minute after its election.

**Fix.** A process that has once followed another leader, or counted as the leader, rules it out from then on. Its monotonic clock covers any later stop.

**A design that was dropped.** Taking any change of the stored count for a sign of life: a node that replays its log after a stop sees such changes too.

**Cost.** If the first leader after a stop dies before it saves a count, the stop can be taken for a jump. Older rows then expire late by its length, even after a confirmation.

**Test.** `TimeCounterTest`.
