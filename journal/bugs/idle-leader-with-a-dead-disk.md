# An idle leader with a dead disk kept a restarted follower from serving

**Found by** the tester of the ledger's fixes (a model), as a gap in [the fix for a sick follower](sick-voter-blocks-a-restart.md). 0.6.0 has it too.

**How it showed.** No rows arrived, and the leader's disk died. Fifteen seconds later a follower crashed and was started. The two sound nodes of three served nothing.

**Cause.** A leader learns of its dead disk only when it writes an entry. Until then it stayed each follower's first witness, for which it could not vouch.

**Fix.** An idle voter writes `ledger/times` every 2 s. When that first fails, a leader proposes an entry that changes nothing, and so loses its office as it would under load.

**Test.** `IdleLeaderTest`. Its first version demanded only service after the restart, and passed without the fix: the test's disk fails only its syncs, whereas the tester's file system was shut down. It now also demands that the lead has moved.

**Cost.** One entry. A follower that crashes in the first seconds [still waits](witness-dies-during-a-restart.md).
