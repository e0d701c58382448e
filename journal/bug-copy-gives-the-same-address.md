# A copy that gave its original's address was not stopped

**Found by** the ledger tester (a model), as two gaps in [the fix of one folder at two addresses](bug-one-folder-at-two-addresses.md).

**How it showed.** A cloned machine listened elsewhere, but kept the original's `--advertise`. It started, and after a partition a key had two winners. Also, an original
without a vote never stopped once a copy had taken its place, although it refused every statement.

**Causes.** Nodes tell two processes apart by the address that each gives. And a process learnt that it was displaced only from Raft's calls or from the ledger's entries,
of which one without a vote gets neither.

**Fix.** Each process draws a number. It calls its own advertised address before it starts, and ends if another process of its folder answers. Whenever it hears no leader, it does
so again, and asks a voter where the ledger has its member. No answer means nothing, since not every network lets a machine call its own public address.

**Tests.** `TwoCopiesTest.aCopyThatGivesItsOriginalsAddressEndsOnceThatAnswers` and `anOriginalWithoutAVoteEndsToo`.

**Open.** While the original is out of the copy's reach, both can vote. `TwoCopiesTest.twoProcessesThatGiveOneAddressDoNotBothLead` shows it, and is expected to fail. The number would
have to be part of the place that a survey claims, and of each *answer* to Raft's calls too, since one address may lead to either process. That makes every plain restart a move. It is left to try.

**Cost.** A start waits up to 1 s if its own address is silent. A node without a leader makes two calls every 5 s.
