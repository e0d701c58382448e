# Views over texts of megabytes stayed unmade, and held up small reports

**Found by** a tester (a model), with eight views over texts of up to 3.2 MB on `256m`. Two stayed unmade with `53200`, and a report over 1,000 rows now and then took 10 s.

**Cause.** There were two. A merge took a group's row from each of its runs at once, so three texts of 3.2 MB needed 41 MB with their copies.
And two builds each held a part of the memory and waited 10 s for the other's. One had overdrawn the pool, so a small report's scan waited too. A dump of the threads showed all three.

**Fix.** A merge adds up what it has whenever that passes 4 MB, so wide rows are merged two at a time. A build or large merge that holds megabytes gives up its wait after 0.5 s, if another waits for a little memory. It is then tried again alone.

**Tests.** `RunStackTest.aWideGroupOfManyRuns…` and `DeferrableWorkTest`. With only the first change, all eight views were made, and a report took over 5 s in three runs of four. With both, that happened in none of three.

**Cost.** Where queries fill the memory, a build of wide groups fails and starts its step again sooner than before.

**What is left.** Two values of over about 4 MB for one group cannot be merged on `256m`. That follows from the sizes, and was not tried.
