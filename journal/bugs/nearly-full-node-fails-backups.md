# One nearly full node failed every backup

**Found by** the operator's-tools tester (a model).

**How it showed.** With under 2 GiB free on one node of three, `backup` and `verify` ended at once with `53100`.

**Cause.** A node stops spilling before it stops being writable. The commands avoided only unwritable nodes, and did not repeat work after `53100`.

**Fix.** All commands repeat it on a new connection. Those that find the nodes themselves avoid that node from then on. `load` goes by the URL's hosts.

**Test.** `ClientTest.workThatANodeHasNoRoomForIsDoneThroughAnotherConnection`.

**Cost.** If no node has room, the error comes after 60 s.

**A second cause.** Two of three backups still failed, since the node also takes part in other nodes' sorts, and `ShuffledRows` did not go round a partner that answers `53100`.
It now starts again without the nodes that say they have no room to spill. `NearlyFullNodeTest` shows that for a large sort. It runs no backup.
