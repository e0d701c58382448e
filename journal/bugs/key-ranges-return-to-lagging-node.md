# Key ranges moved back to a node that still lagged

**Found by** `SlowMachinesTest`, once verdicts [took two copies](one-key-shard-decides-alone.md).

**How it showed.** The slow node's five ranges left it, came back 3 s later, and left again. They did so before that change too, but happened to be away when the test looked.

**Cause.** A node that fell behind was shunned for a set time, whether or not it had recovered.

**Fix.** The shunning goes on while the node lags.

**Test.** `SlowMachinesTest.keyRangesLeaveANodeThatLagsButNotOneThatIsOnlyTheBusiest`, unchanged.

**Cost.** None known.
