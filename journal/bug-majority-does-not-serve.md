# Open: a healthy majority may not serve

**Found by** the developers (models), as costs of the design. Both tests are in `HealthyMajorityTest`, and are expected to fail. The attempts to refute
that no fix exists are by a model that had not written the arguments.

## A restart while a voter is absent

Of three nodes, two are killed and one of them starts again. It waits for the third until an operator acts, and so nothing is served.
Test: `twoOfThreeNodesServeAfterOneOfThemRestarts`.

**Cause.** Say A runs, B has restarted and C is absent. B and C may have elected C and committed entries, and B's disk may since have been restored.
A and B would see just what they see after a plain restart. See [the survey](no-timeout-decides.md).

| Attempt (reasoned, not built) | Result |
|---|---|
| Trust a restarted disk, as plain Raft does | Serves, but one restored disk then loses acknowledged rows. That is the worse bug. |
| A vouches, if it was the leader | It cannot tell B's death from a cut, behind which B voted for C. A lease could, but a clock would decide safety. |
| At an orderly stop, B tells A its term and last entry and then says nothing more. A keeps that in memory. | **Seems sound.** No copy of a disk has it, and among three voters no later run of B can vote without A's answer. It covers planned restarts. |
| While A and B both run, drop the silent C from the voters, though no node can take its place | **Seems sound.** A and B are then all the voters, and each has every entry. It covers any restart after `ledger.voter_away_ms`. But if C was only cut off, A and C can no longer carry on without B. |

So the argument holds for the test's case, in which both fail at once, and for a power cut that one machine does not survive. It does not
show that a restart must wait when a voter has been dead for an hour. The last two rows are fixes left to try.

## Five nodes down among eleven or more

F is at most 4 by default. With five of the nine voters killed, the six other nodes refuse reads. Test: `sixOfElevenNodesServe`.

| Attempt | Result |
|---|---|
| Let F be the largest minority at every size | **A fix, and it exists as a setting:** `--tolerate`. With 5, six of eleven nodes read and wrote after the others were killed. The limit of 4 is a choice of cost. At 600 nodes it means 599 voters and 300 copies of each row. |
| Erasure codes in place of copies | Any 301 of 600 fragments would do, at twice the rows' size, so 300 *copies* are not needed. But each write must still reach 300 nodes, or one minority holds all of it, and each read would need 301. |
| Move votes and copies as nodes fail | Done already. It cannot help when five fail at once. |

So a fix is possible, but none in which the work for a row stays the same as the cluster grows. Nothing is lost if the nodes come back.
