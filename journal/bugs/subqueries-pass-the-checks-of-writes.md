# Subqueries of an `INSERT` passed the checks of copies and of positions

**Found by** a tester of the sinks' fixes (a model). No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| After a swap, `INSERT INTO t VALUES ((SELECT max(id) FROM old))` made a sink write that key again. | Only `INSERT ... SELECT` and `CREATE TABLE AS` noted where their rows came from. | A query that gives a key in `VALUES` counts as a copy of unknown rows. It is refused once a sink has gone on, and stops one that would. |
| A subquery of `RETURNING` read from a position from before a swap. | The whole read was exempt, for the sake of [its own bounds](returning-fails-after-a-rename.md). | It is exempt only if it has no subquery. |
| `INSERT INTO t TABLE staging EXCEPT TABLE old` was refused. | Every table that a query read counted as a source. | `RowSources` leaves out a table that only rules rows out. |

**A wrong turn.** Leaving out the whole right side of an anti-join let `a EXCEPT (a EXCEPT old)` through, which gives just the old rows. A right side with a second input therefore counts.

**Cost.** A subquery of `RETURNING` is checked after the commit, so its refusal says that the rows are stored. That also meets one whose transaction has just renamed the table.

**Tests.** `SinkSuccessionTest.anOldKeyIsRefused…` and `newRowsMayBeCompared…`, and `PositionFormsTest.aSubqueryOfReturning…`.
