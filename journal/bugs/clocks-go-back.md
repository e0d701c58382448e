# Times were stale after most clocks went back

**Found by** the developers (models), as a documented limit.

**How it showed.** With the voters' clocks an hour back, each row of that hour had the time of the jump as its `arrival_time`. `as_of` the present
time gave the watermark of an hour before.

**Cause.** Stamps never fall, so an earlier time was raised to the last stamp's. And the timeline has one watermark for each time, that of its first coming.

**Fix.** A leader whose time is over 0.25 s before the last stamp makes blind stamps, so `arrival_time` was NULL, until [those got times](times-unknown-after-clocks-were-ahead.md). It also notes in the ledger each time that the
clocks show again (`RepeatedTimes`), and `as_of` refuses those for ever, with `22023`. Until the leader has noticed, a reader whose own clock is behind asks the
voters itself. Old entries replay as before.

| Not chosen | Why |
|---|---|
| Go on answering with a time's first coming | Whoever asks for "now" gets old rows, and no sign of it. |
| Refuse only while the clocks are behind | A time that was recorded meanwhile would be stale once they had caught up. |
| Refuse all from the jump's target to the last stamp, in one entry | A clock that shows 1970 for a second would take all times away. |
| Carry the old time on by the monotonic clock | If the jump was a correction, times would be wrong for as long as any voter ran. |

**Test.** `ClocksGoBackTest`. Also on three processes whose clocks a preloaded library put back by 10 s: no answer was stale, before or after a restart.

**Cost.** A time that had an answer loses it if the clocks come to it again, as do those up to 3 s before and 10 s after. Watermarks as numbers keep theirs.
Clocks that were far ahead leave the cluster without times until that moment has come, at one ledger entry each 5 s. There is one new kind of entry.
The leader looks at the clocks every 2 s, so rows just after a jump have the time by the clocks as they were.
