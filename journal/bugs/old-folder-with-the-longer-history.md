# A sole voter's old folder served beside its copy, if it had run on after the copying

**Found by** the tester of the ledger's fixes (a model), as a gap in [an earlier fix](copy-of-a-sole-voter.md).

**How it showed.** A single node was copied, ran for a while, and was stopped. The copy took over on another port. The original then started again, and a key got a winner on each.

**Cause.** `SupersededFolder` took the copy to have gone on only if its ledger was longer. After a fork, the lengths say nothing.

**Fix.** The restart note's link now leads to [the folder that served last](current-folder-locked-out.md). That has gone on unless both folders' papers end in the same entry.

**A failed fix** also counted a move to another address. The second record tester (a model) found that it missed a copy which served at the same address, and could lock the current folder out.

**Not chosen.** Going by the link alone would refuse a fresh copy of the stopped folder, as on a move to a larger disk.

**Tests.** `SoleVoterCopyTest.norDoesItIfItsOwnHistoryIsTheLonger` and `aKeyKeepsItsWinnerAfterTheCopyServedAtTheSameAddress`.

**A copy from the last seconds.** The tester of the ledger fixes (a model) started one that was taken within 5 s of the original's stop, and a key changed its winner. The papers are saved only that often, so the commit marks are now compared too (`aCopyFromJustBefore…`).
