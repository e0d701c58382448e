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

**An address that was left before the node joined** meant a wait too (`aVoterThatJoinedByAFormerAddress…`). A member now puts its address in a catalog property before it moves (`FormerAddresses`), which changes no format.
A starting node excuses those among its options only after a read of the ledger, so it knows no more than if it had seen the move. A peer's word in a survey would not do: a newer voter may have that address by now, and the peer may be as old as this folder.

**Left.** No node has a record of moves under 0.6.0, or of a member's moves before its last 16. Such an address looks like that of a voter which is newer than the folder, and is awaited like any that never was a member's.

**Cost.** One small file, `ledger/seeds`, and one more entry for each move.
