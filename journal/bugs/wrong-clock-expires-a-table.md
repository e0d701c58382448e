# Ten seconds of a wrong clock expired a table, and closed the next nine months

**Found by** the tester of leads (a model), with libfaketime.

**How it showed.** Most voters' clocks were a year ahead for ten seconds. A table with a retention of 90 days lost all its rows, and one with `close_after` refused that day's trades for good. No alarm was raised.

**Cause.** `LifetimeRules` acted on the median of the voters' clocks, however far that had moved.

**Fix.** The leader keeps a count of the time that has passed in a catalog property (`CountedTime`), by its monotonic clock, with the offset that the clocks had in each stretch. A row expires once it is old enough
by both. Periods close by the count. A lead of five minutes raises an alarm. It needs no new kind of entry, so it holds whenever an upgraded node leads.

A month's stop and a start with a clock that is a month ahead leave the same disks and show the same clocks, so no node can tell them apart. Retention catches up by itself, since rows from after the stop expire on time.
The rest takes `ALTER CLUSTER CONFIRM TIME`.

**Designs that were dropped.** Believing a jump after it has lasted for some time only moves the loss to a weekend on which nobody reads the alarm. One lag for all rows would keep them a month longer for ever.
A confirmation that forgets all jumps would expire the rows that arrived under a slow clock.

**Cost.** One small entry every 5 s while a table has a rule, and otherwise every minute. The leader asks the voters' clocks once a second. A stop of five minutes or more needs an admin's word before closing is on time again.

**Tests.** `WrongClockTest`, `CountedTimeTest`.
