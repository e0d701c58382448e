# After the clocks were ahead, rows had no time, and reports left them out

**Found by** a reading of the code (by a model), during the fix of [wrong clocks](wrong-clock-expires-a-table.md).

**How it showed.** Most voters' clocks are a year ahead while one row arrives, and are then put right. For a year, new rows have no `arrival_time`, `as_of` refuses their times, and `retention` counts their age from that year's end.
We took that for no wrong answer, which was a mistake: after a step of 20 s, a report on the last hour counted 2 of 4 trades, since NULL passes no filter.

**Cause.** Stamps never fall, so that they can be searched by time. One stamp in the future holds all later ones there.

**What was considered.** Stamping no time while the clocks are ahead of the count would do the same harm after every stop and every right correction, until an admin confirms it.

**A first attempt, which was not kept.** At level 2, the leader's entry told the time of day even while that was behind the last stamp, if `CountedTime` said that the clocks had jumped over it.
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

**Fix,** in two parts.

- An unknown time is an error wherever it would decide which rows count. `DecisiveTimes` marks every call in a plan but those whose value is only shown, orders the result, or goes to `IS NULL`, `coalesce` or `count`.
  The mark is the call's identity, which a node of 0.7.0 ignores, so that node's part of a scan has the old fault until it is upgraded.
- From level 3, a blind stamp holds the time at which its rows were numbered, as in the first attempt. But only `arrival_time` reads it. Stamps' own times still never fall, and `as_of`, `retention` and `EXPIRE BEFORE`
  search only those, which removes the attempt's faults. The check of a job's position uses the later of the two times. A backup carries the stamps as they are, and a restore below level 3 drops their times.

| Not chosen | Why |
|---|---|
| A timeline in ascending parts, each searched by time | It was worked out as far as its rules. `as_of` must refuse a time that two parts cover, as shown above. A floor cannot pass the rows from ahead, and a row from behind may come from a clock that was wrong, not put right. So both searches would skip a later part until it had caught up, just as they skip blind stamps. |
| An error for every unknown time, even one that is only shown | Nobody could find or list those rows. |

**Cost.** `as_of` still refuses the times until the clocks have caught up, and `retention` keeps those rows that much longer. Arrival times may fall from one row to the next. Each of the leader's entries is about 7 bytes longer.

**Test.** `UnknownTimesTest`, `WrongClockTest.rowsHaveTheirArrivalTimesAgain…` and `ClocksGoBackTest.everyRowHasATime…`. The last found that rows in the final 0.25 s before the clocks caught up got a time that had not come yet.
