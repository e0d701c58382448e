# Voters with slow disks elected nobody

**Found by** the tester of the disk fixes (a model), during a drain.

**How it showed.** With every sync at 1 s, there was no leader for 100 s, until the disks were quick again. No drain is needed: with syncs of 250 ms, three nodes
elected nobody for 50 s after their leader was killed. One slow voter is enough if its vote is needed. The timeouts and syncs are the same in 0.4.0, which was not run.

**Cause.** A vote takes five syncs, one after another: two for the candidate's own record of the term, one for Ratis's record on the voter, and two for the voter's own.
Ratis gives up an election after 750 to 1,000 ms and ignores later votes, and the call gave up after 1 s. A voter's timer also ran out before it had answered, so it stood itself.

**Fix.** `ElectionTimer` makes Ratis's timeout twice the time that a vote has been seen to take. It learns that from late votes, for which the call now stays open, and from
this node's own record of a term. It grows at most eightfold from term to term, so one stall costs little, and it is as before once a leader has committed. The usual failover does not
wait for this timer at all. Which votes count is unchanged.

| Tried or considered | Outcome |
|---|---|
| Measure a vote on the thread that asks for it | Ratis interrupts that thread at the timeout, so a quick candidate never learned of a slow voter. |
| Restart Ratis with longer timeouts | A start takes ten syncs or so, and a second one would have to undo it. |
| Double the timeout for each failed term | Full disks and restarts fail terms too, and would slow the election after them. |

**Tests.** `SlowDiskTest`: slow voters, a quick candidate with a slow voter, and a restart of all. `ElectionTimerTest`.

**Measured** on three processes, once or twice each. After a kill, writes went on in 4 s with syncs of 250 ms. With 1 s there was a leader in 17 to 24 s, after a restart of all in 61 s,
and among five voters in 37 s. With 3 s there was one in 63 s.

**Cost.** Ratis has no way to change its timeouts, so one private field of it is replaced by reflection. If a later Ratis lacks the field, no voter starts, and every ledger test says so.

**Limits.** A quick candidate's first election still fails if it needs a slow vote, since that is what measures. A proposal has 4 s and a write 8 s, so with syncs of 1 s writes fail with `57P03` or `40003`
[for a while](slow-disks-replace-a-leader-late.md) after a leader is lost. With 3 s reads go on, but no write succeeded.

**The drain's longer gap** in writes, 24 s against 14 s before the recent fixes, was chance. In four runs each with five voters it was 21 to 64 s, against 24 to 56 s. The drain makes two changes of voters.
Each took 11 to 26 s in either build, and the gap depends on whether a write gets through between them. What made it so long was [another bug](slow-follower-never-acknowledges.md).
