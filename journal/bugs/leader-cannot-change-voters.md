# A leader that was elected during a change could never change the voters again

**Found by** the developers (models), with the ledger tester's random faults.

**How it showed.** Three nodes shrank to two, and all were killed while the second voter was being dropped. When a third node joined again, "Could not change the voters" came every few
seconds, for good. The cluster served with one voter, and never settled.

**Cause.** Ratis starts a reign with a sender for each voter of the joint configuration, and keeps that of the one who leaves. Adding that voter again throws halfway, and leaves a pending
change that makes every later one throw.

**Fix.** Before each change, the leader has Ratis restart the senders of voters that have left, which drops them. At first it only stepped down after the failure (`Found duplicated element`), which cost an election.
It still does so if Ratis fails halfway for another cause. A sender does not drop itself, since it could race with the change that adds its voter again.

**Test.** `VoterChangeTest.aVoterThatWasStoppedWhileItBecameTheOnlyOneCanAddOthersAgain`, which also checks the term.
