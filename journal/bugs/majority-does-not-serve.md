# Open: a healthy majority may not serve

**Found by** the developers (models), as costs of the design. Both tests are in `HealthyMajorityTest`, and are expected to fail. The attempts to refute
that no fix exists are by a model that had not written the arguments.

## A restart while a voter is absent

Of three nodes one is down, and another is rebooted, or both others restart together. They wait for the third until an operator acts, and so nothing is served.
Test: `twoOfThreeNodesServeAfterBothRestart`. One restart without a reboot is fixed, by [the restart note](../restart-note.md), which is none of the attempts below.

**Cause.** Say A runs, B has restarted and C is absent. B and C may have elected C and committed entries, and B's disk may since have been restored.
A and B would see just what they see after a plain restart. See [the survey](../no-timeout-decides.md).

| Attempt | Result |
|---|---|
| Trust a restarted disk, as plain Raft does | Serves, but one restored disk then loses acknowledged rows. That is the worse bug. |
| A vouches, if it was the leader | It cannot tell B's death from a cut, behind which B voted for C. A lease could, but a clock would decide safety. |
| At an orderly stop, B tells A its term and last entry and then says nothing more. A keeps that in memory. | **Loses an entry among five voters**, with one restored disk: B starts without asking A, commits, dies, is restored, and then finds its old note. Among three it loses one if the note can be late. Only among three, and with the note tied to a run of B, did no history lose any. |
| While A and B both run, drop the silent C from the voters, though no node can take its place | **Breaks "any F down".** On real Ratis servers C was cut off and dropped, B was stopped, and the cut healed. A and C served nothing in 25 s. Without the drop they served. If B's disk is gone that is for ever: giving B up ends a survey, but elects nobody among two voters. |

The first two rows are reasoned. The third is from `SurveyHistoriesTest`, which tries every order of stops, restores, surveys and one commit on the real `Survey`.
For the rule without notes it finds no loss in 184 states of three voters and 11,104 of five. The simulator could not help, since it has no Raft.

Neither of the last two was built. Dropping C trades a wait that an operator can end for an outage that nobody can. The note's safe form needs an orderly stop, and
covers neither a crash nor the test's case. The search also leaves out terms, changes of voters, copied folders and `give-up`, so it does not show that form safe.

**Two notes.** In the test, all three are killed, and A and B start with folders that match their notes. In another history, only A and B are killed, and B's machine is cloned with its memory.
If C is its first witness, the clone starts on C's word. They commit while A is dead, and die. Then A and the first B start, with the same bytes as in the test. That is one restored voter, which must lose nothing.
So the argument is that of [the dead witness](witness-dies-during-a-restart.md). It does not cover the order in which A and B are each other's first witness. There a rule might let them vouch for each other. None was tried.

## Five nodes down among eleven or more

F is at most 4 by default. With five of the nine voters killed, the six other nodes refuse reads. Test: `sixOfElevenNodesServe`.

| Attempt | Result |
|---|---|
| Let F be the largest minority at every size | **A fix, and it exists as a setting:** `--tolerate`. With 5, six of eleven nodes read and wrote after the others were killed. The limit of 4 is a choice of cost. At 600 nodes it means 599 voters and 300 copies of each row. |
| Erasure codes in place of copies | Any 301 of 600 fragments would do, at twice the rows' size, so 300 *copies* are not needed. But each write must still reach 300 nodes, or one minority holds all of it, and each read would need 301. |
| Move votes and copies as nodes fail | Done already. It cannot help when five fail at once. |
| [Spare voters](../spare-voters.md) | Done. Eleven nodes have eleven voters, so the ledger outlives five. The five holders of one row remain. |

Whatever the placement, a row that is acknowledged on five disks has five nodes without which it cannot be read, and among eleven those are a minority. So a fix is possible, but none in which the work for a row stays the same as the cluster grows. Nothing is lost if the nodes come back.
