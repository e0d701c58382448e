# A sole voter's current folder is refused as out of date

**Found by** the second record tester (a model), in [a fix](old-folder-with-the-longer-history.md). No release had it.

**How it showed.** A single node moved to another port. A copy from before the move was started at a third, only waited, and was stopped. The current folder then refused to start, and named that copy.

**Cause.** Any start took the restart note's link, so `SupersededFolder` had to guess from lengths and addresses whether that folder had served.

**Fix.** A folder takes the link only once the ledger has accepted it, just before it serves. Another folder then starts only if its papers end in the same entry, as a fresh copy's do. Old notes without a link are swept too.

**Cost.** A link that 0.6.0 left still counts, although that folder may only have waited. So does one whose folder was since replaced by an older copy. Renaming that folder ends the refusal.

**Test.** `SoleVoterCopyTest.theCurrentFolderStartsAfterAnOlderOneHasOnlyWaited`.
