# With one dead or hung disk of three, a restarted leader never served

**Found by** the core tester (a model).

**How it showed.** A follower's disk died or hung. Any time later the leader was killed and started, and the two sound nodes served nothing.

**Cause.** The leader's restart note named as witnesses all voters that were up. The sick one still sent its pulses, so it stayed the first, and could never vouch.

**Fix.** `WitnessWatch` asks the other voters twice a second what a survey would ask, and leaves out those that do not answer as current. One whose disk is not writable comes last. Any choice of witnesses is safe.

**Not chosen.** Letting the sick voter vouch from memory: the thread that answers is the one that waits for the disk. The leader's list of silent followers: followers have none.

**Test.** `RestartNoteTest.theLeaderRestartsAndServesWhileAnotherVotersDiskHangs`.

**Cost.** Two small calls a second from each voter to each other.
