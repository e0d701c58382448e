# A sole voter's current folder is refused as out of date

**Found by** the second record tester (a model), in [a fix](old-folder-with-the-longer-history.md). No release had it. **Open.**

**How it shows.** A single node moves to another port. A copy from before the move is started at a third, only waits, and is stopped. The current folder then refuses to start, and names that copy. Renaming the copy should free it.

**Cause,** only read. The waiting copy takes the restart note's link, and its former address passes for a move.

**So far.** The hint no longer says to start the copy unless that has served. The earlier fix stays, since it replaces two winners by a refusal. To try: make the link only once the wait has ended.

**Test.** `SoleVoterCopyTest.theCurrentFolderStartsAfterAnOlderOneHasOnlyWaited`, expected to fail.
