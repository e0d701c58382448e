# After the clocks were ahead, times are unknown until they get there again

**Open.** No row is lost, and no answer is wrong.

**Found by** a reading of the code (by a model), during the fix of [wrong clocks](wrong-clock-expires-a-table.md).

**How it shows.** Most voters' clocks are a year ahead while one row arrives, and are then put right. For a year, new rows have no `arrival_time`, `as_of` refuses their times, and `retention` counts their age from that year's end.

**Cause.** Stamps never fall, so that they can be searched by time. One stamp in the future holds all later ones there.

**What was considered.** Stamping no time while the clocks are ahead of the count would do the same harm after every stop and every right correction, until an admin confirms it.
A fix needs a timeline in several ascending parts, which is a new format. It was not attempted, and nothing shows it to be impossible.

**Test.** `WrongClockTest.rowsHaveTheirArrivalTimesAgain…`, which is expected to fail.
