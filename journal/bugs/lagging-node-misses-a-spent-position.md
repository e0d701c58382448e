# A node that lagged gave no rows and no error for a spent position

**Found by** a tester (a model), by reading. It was shown with a node whose queries were handed an earlier state than its key shards had, and not on a real cluster.

**How it showed.** `WHERE _seq > (SELECT _seq FROM t WHERE d = 50)` gave no rows.

**Cause.** Another node's shard had dropped the key. The check asked its own node whether the key could be spent, and that had not applied the closing yet.

**Fix.** If the index has no such key and the table has a floor, the check reads the ledger through a majority. That state is no older than the shard's. Other look-ups scan the stubs that the query's own state lists.

**Dropped.** Having the shard say so takes a new message, which 0.6.0 would not send. A second look-up could reach another copy.

**Test.** `SpentPositionsTest.aNodeThatHasYetToHear…`.

**Cost.** A read whose position is a missing key of a table with expired rows takes a round to the leader, and fails without a majority.
