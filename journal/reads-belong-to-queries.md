# A read of groups is a part of its query

## The problem

Keepers ran the plans of readers with none of the protections that holders have. Testers (models) showed six results of that on real nodes: [work that outlived its statement](bugs/keepers-outlive-statements.md),
[races without an end](bugs/keeper-race-never-ends.md), [pages that ended nodes](bugs/wide-report-ends-keepers.md), [a read that waited for itself](bugs/view-read-waits-for-itself.md), and [samples and builds that escaped a timeout](bugs/learning-escapes-timeout.md).
A small read must stay one message each way, with no further thread.

## What was chosen

| Question | Choice | Not chosen |
|---|---|---|
| How does a keeper learn that a query has ended? | The coordinator numbers each read before it asks, and `Close` names that number. One `StopSignal` reaches the queues, the waits for a step, the gap's scan and the running tasks. A small read that is answered sends no `Close`. | The statement's deadline in the message. A cursor has no single deadline, and a cancel has none at all. A lost `Close` is covered by the coordinator seeming down, and by the minute for which a call waits. |
| What bounds a page? | The keeper counts the output as it grows. If it passes 2 MB, it tries a quarter of the groups, and tells where the page ended. | A list of the expressions that may be pushed. It had missed numerics, the number of columns and partial aggregates. |
| Where does a long page run? | After 25 ms of processor time it takes turns. If others wait for its thread, it starts again on threads for long pages. | Standing aside in place, as a scan does, needs a thread for each. Starting again wastes 25 ms once for a read, and only when there is a queue. |
| When is a second keeper asked? | Not while the first sends `Busy`, which it does every 50 ms once the reader's own work has computed for 50 ms or has a long gap. | By time alone, a costly read ran three times, and work that would end a node reached all three before the first had ended. |
| What follows when a busy keeper fails or falls silent? | Others give stored rows only, and the coordinator runs the plan under its own turn. | Reading the table: a long pause of the collector would turn every costly read into a scan. |
| What follows an error of class 22? | The table is read. | Raising it at once. It may come from a row of the gap and an expression that only the view has. |

The table's rows were decided by reading the code, and only the chosen designs were built.

## What it costs

On one node of `1g` with three cores, and a view of 500,000 groups, old and new ran alternately three times. A look-up took 679, 678 and 764 µs before, and 695, 700 and 674 after.
A read of all groups took 23.6, 24.7 and 24.9 ms before, and 23.0, 26.7 and 24.0 after. The main job was not timed.
When its coordinator was killed, a costly read ended on its keeper after 0.3 s.

- A report whose statements time out one after another is no longer learnt. Three that run at once still are, so a rush is.
- An aggregate that costs over 20 µs a row is never learnt, and such a view gets no slices from its sample.
- A keeper that is short of cores, and busy with a costly read, is no longer overtaken by an idle one.
- The first page of a wide report is computed up to a few times, and a group of over 2 MB twice.
- Level 4 has one more message, and six more fields.
