# A local restart stopped a new zone's nodes unchecked

**Found by** the operator's-tools tester (a model).

**How it showed.** After `cluster up --zones 3` on a running cluster with two of five nodes down, `cluster restart` stopped two more together, and service ended.

**Cause.** It asked `sys.stops` about a zone that no running node had yet, and took no row for no obstacle.

**Fix.** Nodes stop together only if they are just those that are up in that zone. Otherwise each is asked about and stopped alone. No row is an obstacle.

**Test.** `ClusterCommandTest.nodesThatAreYetToShareAZoneRestartOneAtATime`.

**Cost.** The restart that changes zones takes longer.
