# A voter that crashed soon after a join did not know the new member

**Found by** the reviewer (a model), from waits that had been added to `RestartNoteTest` and `UsedNoteTest`.

**How it showed.** A folder from the first 5 s after a join had no address for the new member. Its voter then waited for that member although it ran, unless an older one answered.

**Cause.** Only a sole voter saved its papers when the members changed. Others saved them every 5 s.

**Fix.** Every voter saves them when a member joins, moves or leaves, and every node when the voters change.

**Test.** `RestartTest.aNodesPapersSoonKnowANewMember`. The waits in the other two tests stay, since the save still follows the entry by one write.

**Cost.** One small write for each such change.
