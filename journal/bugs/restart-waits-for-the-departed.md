# A restart waited for a node or an address that had left

**Found by** the ledger tester (a model), twice, in 0.4.0 too.

**How it showed.** With every member running, a restarted voter kept its SQL port closed until an operator gave somebody up.

| It waited for | Cause | Fix |
|---|---|---|
| A node whose drain had ended under 5 s before | A sole voter asks the members that its papers know. Those were saved at once when one joined, but not when one retired. | They are saved at once for both. |
| The former address of a member that had moved, even its own | A `--join` address was excused only while it was some member's. A node without a vote also passed its own on to every restarted voter, for life. | A node excuses every address at which it has seen a member. `KnownSeeds` keeps those of its options in its folder. |

The first fix kept no list in the founder's first process, as the tester of the ledger fixes (a model) found. The list lies *inside* the folder on purpose. A folder from before a node joined must still wait for that node's address.

**Not chosen.** Keeping former addresses in the ledger: old `Move` entries would then replay to another state than old snapshots have.

**Tests.** `RestartTest`.

**A crash between a retirement and the saving of the papers** still meant a wait, as the tester of the recorded history (a model) found by chance. A sole voter with other members now replays its own committed log
before it asks them (`CommittedLog`), so it reads that log twice at a start. The test is `aSoleVoterThatCrashesAsADrainEnds…`.

**Left.** An address that had moved before the upgrade, or before the node joined, still needs `give-up` (`aVoterThatJoinedByAFormerAddress…`, expected to fail).
Taking a peer's word that it is a former address was not built: a newer voter may have that address by now, and the peer may be as old as this folder.

**Cost.** One small file, `ledger/seeds`.

**An attempt that was undone** (44601de0). The ledger kept each member's last 16 addresses, and a node that joined later stopped waiting for those. The tester of the ledger's fixes (a model) then let newer voters join at such addresses,
and put the founder back to an older image. It served an empty table unattended, where it had waited before. An old image cannot tell whether a former address is still vacant, so the wait is what keeps it safe.

**Why no rule ends that wait for nothing.** Let voter 3's `--join` name X, which a member had left before 3 joined. In one history X stays vacant, and all lose power. In another the operator meant X for a new node.
That and others come, become the voters and store a row, and the old voters are put back to images from the first history's moment. The old voters hold the same bytes in both, whatever they recorded about X: that it was a member's, or vacant at the join.
The manual promises that such images wait for an address in `--join`. So a rule that starts the first serves an old history in the second, where it waits today.

Recording the seeds that were vacant at the join would be worse still, since a planned node's address is vacant too. Refusing nodes at former addresses would keep both, but refuses an ordinary replacement. Taking X out of `--join` ends the wait for good.
