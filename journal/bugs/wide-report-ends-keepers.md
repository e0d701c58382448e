# One wide report over a view ended up to all nodes

**Found by** a tester (a model).

**How it showed.** A report of 500 computed columns filled the heaps of three nodes of `512m`. Without the view it took 2.5 s.

**Cause.** A page was about 12,000 stored rows, however wide the query made them, and the coordinator reserved 2 MB for each. When a keeper was late or gone, the next got the same work.

**Fix.** A page ends at 2 MB of output. A wider group is sent only once the coordinator has reserved its size. No second keeper is given work that one is busy with, or was when it failed.

**Test.** `ReadsOfGroupsTest.aWideReport…` and `aGroupThatIsWider…`, `KeeperRetriesTest.workIsNotGiven…`.
