# After the clocks were ahead, times are unknown until they get there again

**Open.** No row is lost, and no answer is wrong.

**Found by** a reading of the code (by a model), during the fix of [wrong clocks](wrong-clock-expires-a-table.md).

**How it shows.** Most voters' clocks are a year ahead while one row arrives, and are then put right. For a year, new rows have no `arrival_time`, `as_of` refuses their times, and `retention` counts their age from that year's end.

**Cause.** Stamps never fall, so that they can be searched by time. One stamp in the future holds all later ones there.

**What was considered.** Stamping no time while the clocks are ahead of the count would do the same harm after every stop and every right correction, until an admin confirms it.

**The attempt, which was not kept.** At level 2, the leader's entry told the time of day even while that was behind the last stamp, if `CountedTime` said that the clocks had jumped over it.
The stamp stayed blind, so `as_of` was unchanged, and held that time, negated, in place of its watermark. `arrival_time` gave it, and `Stamps.watermarkReachedBy` searched such stamps for `retention`.
It ran on one embedded node, after its clock had been a year ahead:

| Trial | Result |
|---|---|
| This bug's test | Passed. |
| A later row with a retention of 6 s | Expired after 8 s. |
| A row from the time ahead with a retention of 20 s. The clock is right for 4 s, and then 10 days ahead. | **Expired after 12 s,** since later stamps had times before its cut-off. Counting only stamps from the cut-off's own stretch of `CountedTime` mended this trial. |
| The clock then goes back by another 7 s | **Three rows got times before an earlier row's,** where NULL is due. The ledger's count is up to a minute old, so it cannot say which times are new. The search for `retention` needs ascending times, so it is not shown safe. |
| A job follows a table from its `max(arrival_time(_seq))`, and a copy replaces the table | **It saw its row again,** where `22023` is due. `ArrivalPositions` bisects all rows by time, and those from ahead mislead it. Not mended. |

From reading only: `ArrivalBound.start` also takes times to ascend, `CountedTime` blurs its stretches beyond 32, and a restore by 0.6.0 would skip such stamps.

**`as_of` cannot be mended from what the ledger has today.** While the clocks are ahead, a time that they jumped over is answered with the watermark from before the jump, and that read makes no entry.
Take two histories that differ only in whether a client made such a read, and restart all nodes. When that time really comes, after further rows, its true watermark would change an answer in the first history,
and the old one would be wrong in both. No node can tell them apart, so both must refuse.

**A fix is left to try.** It needs both of these:

- A timeline in ascending parts, of which the ledger itself keeps the first numbers and the ranges of time. `retention`, `EXPIRE BEFORE`, both checks of a job's position and a restore must each go by part.
- For `as_of`, a time that the clocks jumped over must be refused while they are ahead, or be noted in the ledger before it is answered. A stop of all voters looks like such a jump, so refusing would take its times away too.

**Test.** `WrongClockTest.rowsHaveTheirArrivalTimesAgain…`, which is expected to fail.
