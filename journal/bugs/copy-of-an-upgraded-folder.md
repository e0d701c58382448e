# A sole voter's folder from 0.7.0 and its copy both served

**Found by** a tester of the operator's tools (a model).

**How it showed.** The folder of a single node of 0.7.0 was copied on one machine, and the copy started with 0.8.0. The old folder then started too, and a key got a winner on each. So did a marked folder under 0.7.0, which ignores marks.

**Cause.** [The marks](copy-of-a-sole-voter.md) replaced 0.7.0's link in `/dev/shm`. But a copy finds its origin by the path that 0.8.0 notes, and a folder without one was taken to be at home.

**Fix.** `LastFolder` reads and writes the link again. The folder that it leads to is one more origin, which is checked and marked like the noted one. A folder with no noted path must also have its origin's tip, as 0.7.0 demanded.
Others need not, since 0.8.0-SNAPSHOT let the link go stale, and it may lead to an ancestor.

**Not chosen.** Waiting for `give-up` if there is neither path nor link. The operator would be asked whether the old process has ended, which is true, and the old folder would still start.
Raising the old folder's level, so that 0.7.0 refuses it after a reboot too: it would no longer be the way back that it was kept for.

**Tests.** `SoleVoterCopyTest.aCopyFindsTheOriginal…`, `suchACopyDoesNotStart…` and `anOriginalThatCouldNotBeMarked…`.

**What is left.** With a reboot before the copy's first start and another after its last, nothing on the machine joins the two folders. One reboot is enough if 0.7.0 starts the old one. The manual says to mark it.
