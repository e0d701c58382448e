# Feeds stayed behind after a standstill

**Found by** the run on [431 machines](../climbing-to-full-size.md): the heaviest feed fell 42 s behind on a cluster that mostly idled.

**Cause.** One long wait for numbers closed a writer's window nearly to its least, and it opened only twofold with each slow round. Nor could a feed get more than one extent through in a round.

**Fix.** The window narrows by half at most for each flight of statements, and opens faster after a long round. Rows that have waited for a second may fill an extent twice over. [The entry](../catching-up-after-a-lost-zone.md) has the figures.

**Tests.** `AdmissionTest.oneStandstillLeaves…`, `HeavyFeedTest.itKeepsItsRateThoughEachRoundBringsMoreThanAnExtent` and `LateFeedsTest.theyHaveTimeToSpare…`.
