# An empty node of 0.6.0 became a member of a finalized cluster

**Found by** the tester of the operator's tools (a model).

**How it showed.** Each such node stopped, but stayed a member that was down. Four of them raised F to 3, and three healthy nodes refused all writes.

**Cause.** A node learned the cluster's level only after it had been admitted.

**Fix.** Its greeting carries its level, as a hint that 0.6.0 skips. The node that it asks refuses a level that is too low. One that joins in the very moment of finalizing can still get in, and `RETIRE NODE` removes it.

**Test.** `FinalizeUpgradeTest.anEmptyNodeOfAnEarlierLevel…`.

**Cost.** Such a node no longer stops, since 0.6.0 tries again after any refusal. It logs the reason.
