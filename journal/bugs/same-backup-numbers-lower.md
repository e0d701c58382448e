# A later restore of the same backup numbers lower

**Found by** the tester of the operator's fixes (a model). **Mended in part.**

**How it showed.** A cluster was restored under a clock that was an hour fast, and backed up. That backup was restored within the hour, and again two hours later. The watermark fell by 10^12, and a job that followed a table saw no new row and no error. 0.6.0 does not do this.

**Cause.** Since [the fix of another fall](later-restore-numbers-lower.md), the first number is the clock's, or 2^40 above a backup that is ahead of the clock. So it falls when the clock passes the backup, and takes 18.6 hours to recover.

**Why no formula mends it.** Three demands conflict: the number never falls as the clock goes on; it is the clock's alone soon after the backup; and a clock that is behind leaves a wide gap.

- `max(watermark + 2^40, clock)` gives up the second, and brings back the other fall, which takes no wrong clock.
- `max(watermark + a small gap, clock)` gives up the third. A single restore under a slow clock would then reuse numbers that the old cluster gave after its backup.
- Refusing to restore while the clock is behind would make a backup useless for as long as a clock was once fast.

None helps if one backup is restored under a fast clock and then under a right one. The second restore sees the same folder and clock as if the first had never been.

**Fix.** A restored cluster refuses a read that starts over 16,384,000 above its last number, which is what a second of the clock is worth. The job gets `22023` in place of no rows.

**Cost.** On a restored cluster, a query such as `_seq > 9e18` needs `SET winnow.check_positions = off`.

**Tests.** `BackupGuardsTest.aPositionFromARestoreThatNumberedHigherIsRefused`. `BackupTest` took its upper bound from the function under test, and now works it out itself.

**The rest has no fix.** Take a backup, a new cluster, and a right clock, and let that restore number from n. In one history nothing else happened. In the other, the same backup was restored before, on machines that are gone,
under a fast clock that showed this same time. That restore had the same inputs, so it numbered from n too, and a job reached n + 100 there. A restore only reads the folder, so the later cluster is the same in both histories.
Once it has passed n + 100, it must serve that position to its own job in the first history, and refuse it in the second. A faster clock makes the earlier numbers higher still, whatever rising formula is used.

A random part in the first number would make such a meeting unlikely. But it must be wider than a cluster's rows, and then a later restore numbers lower even with right clocks. A position that names its cluster would break every job that follows the manual.

[A random step](../stated-limits.md#two-restores) was later added where there is room for one. Since 0.8.0 [any start above the next number](../positions.md) is refused, with no margin.
