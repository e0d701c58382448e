# The wait for a second verdict stopped clusters with a healthy majority

**Found by** the tester of the verdicts' fixes (a model) and the full check, in the fix that lets [two copies decide](one-key-shard-decides-alone.md). No release had it.

**How it showed.** The watermark stood, and writes failed, for as long as two nodes of five could be called but could not call out. Before an upgrade was finalized, one full disk of two did the same.
With four paused nodes of 40, rows took 7.6 s to show.

**Causes.** A copy whose node said that it would answer was waited for without end, although its verdict could not get through. Before finalizing, no copy could be asked at all.
A paused node counted as absent for only a second, while the next question took two to time out.

**Fix.** A node that leaves the question unanswered for half a second is absent until it responds. After 3 s a round goes on without copies that are on at most half of the nodes, and later rounds do not wait for them until they
answer again. Neither applies once copies have disagreed. Until the upgrade is finalized the first answer decides, as in 0.6.0.

**A wrong turn.** A draining node at first counted among the silent ones but not among all nodes, so two nodes still stood. The tester of the last fixes (a model) found that.

**Not chosen.** Having the copy say no when it suspects its links: it hears from the leader, which clears the suspicion.

**Tests.** `SilentCopiesTest`, and `LargeClusterTest.fourPausedNodesLeaveAcknowledgedRowsReadableInTime`, unchanged.

**Cost.** A copy with bad memory decides unchecked if all its siblings are over 3 s late. No leader can tell those from dead ones, for which promise 5 forbids it to wait. A later answer that outvotes it still raises the alarm.
