# Restored machines serve an old history

**Found by** the developers (models), by reasoning about [the survey](../no-timeout-decides.md). The tests below show it on real processes.

**How it shows.** Reads succeed without an acknowledged row, and no alarm is raised until a node that knows better is met.

| Trigger | Test in `RestoredVotersTest` |
|---|---|
| One node grows to three. The first one's whole machine, with its records and options, goes back to before that, and the others do not reach it. That is one restored node, with F = 1. | `aMachineRestoredFromBeforeTheClusterGrewServesItsOldHistory` |
| One of three is down while a row is stored. The other two go back to before that row, and all start. That is more than F. | `twoRestoredVotersOfThreeLoseARowThatTheThirdMissed` |

**Cause.** Each byte that the serving nodes can reach is also that of a cluster in which the row was never sent.

## Attempts to refute that no fix exists

A model that had not written the argument tried these. They were reasoned, not built.

| Attempt | Result |
|---|---|
| Growing leaves a mark on the old voters, or changes their keys | The image is older than the mark, and clients still accept the old keys. |
| A restarted voter listens for newer nodes first | Helps only if they are not cut off. |
| Compare the clock with the last entry | A long power cut looks the same. |
| Commit on every voter | Ends the second case until all are restored, but one dead voter then stops all writes. |
| After a restart of all voters, wait for the other members too | **Narrows the second case** in clusters that have non-voters: now the voters serve until such a node reaches them. One dead node of 600 would then block the start, and three nodes gain nothing. |
| A counter outside the machines, such as a witness service, raised at each change of voters | **Fixes the first case.** It is a new dependency for every cold start. The second case needs it raised by every commit. |
| Never start unattended when no voter has kept running | **Turns both into a refusal.** Every restart of a single node, and every power cut, then needs an operator who knows whether anything was restored. |

So the argument holds, but on two premises that are choices: nothing outside the machines is asked, and a cluster whose voters are all back starts by itself.
The manual states it as [a limit](../../docs/operating/tolerance.md#old-images-of-whole-machines).
