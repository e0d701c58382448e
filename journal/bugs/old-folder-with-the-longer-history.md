# A sole voter's old folder served beside its copy, if it had run on after the copying

**Found by** the tester of the ledger's fixes (a model), as a gap in [an earlier fix](copy-of-a-sole-voter.md).

**How it showed.** A single node was copied, ran for a while, and was stopped. The copy took over on another port. The original then started again, and a key got a winner on each.

**Cause.** `SupersededFolder` took the copy to have gone on only if its ledger was longer. After a fork, the lengths say nothing.

**Fix.** A copy has also gone on if its papers have the member at another address. It costs nothing.

**Not chosen.** Going by the restart note's link alone: a copy that was refused at its start leaves that link too, and would then lock the original out.

**Test.** `SoleVoterCopyTest.norDoesItIfItsOwnHistoryIsTheLonger`.

**Still open,** as the second record tester (a model) found: a copy that served at the same address shows no move (`aKeyKeepsItsWinnerAfterTheCopyServedAtTheSameAddress`).
A link that is made only once a folder serves would mend both this and [the lock-out](current-folder-locked-out.md).
