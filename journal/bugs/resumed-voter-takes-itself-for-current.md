# A voter that was resumed from saved memory took itself for current

**Found by** reasoning, beside [the two clones](two-clones-both-vote.md), and stated as a limit until a review (by a model) doubted the proof. **Mended in part.**

**How it showed.** In the model, such a voter and one that had been cut off committed another entry in the place of a committed one.

**Cause.** Only the start of a process made a voter show that it was current.

**Fix.** `Standstills` looks for time that the process lacks, before each of Raft's calls and answers counts. The voter then outranks itself, which already stops Raft and starts a survey. [The options](../stated-limits.md#a-resumed-voter) were weighed by what else would set them off.

**Test.** `ResumedVoterTest`, on real voters whose clocks the test moves. No real hypervisor was at hand.

**Cost.** After its machine has stood still for 10 s, or for two minutes where its uptime catches up, a voter does not vote for about 2 s. If the current ones are then no majority and one is absent, it waits for that one or for `winnow give-up`. Each of Raft's messages is about 15 bytes longer.
