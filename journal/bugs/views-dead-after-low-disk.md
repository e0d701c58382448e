# Minutes of low disk ended a node's views for good

**Found by** a tester (a model). It is the likely cause of the simulator's seed 3000002.

**How it showed.** With under 2 GiB free, the views went from `53100` to `53200`, and stayed there after the disk had room again. So did 400 small views on `256m`, with no lack of disk.

**Cause.** Runs that were 10 s old were offered only a merge into a file. While that failed, steps went on adding runs, also empty ones, until their indexes had filled the memory. A merge needs its new index before it frees the old ones, so none could succeed from then on.

**Fix.** Without room on disk, runs are merged in memory. The last sixteenth of the memory is for merges alone, and a merge's rows may use it as far as they replace others. Small runs are merged at once when they are many.
Merges and steps have a pause each after a failure, and both end when the disk has room again. A slice whose merges fail takes no more than 64 runs. A view that fails for a minute raises an alarm.

**What is left.** Steps can still outrun merges. A tester (a model) had 500 views on `256m` beside 1,000 rows a second, and most showed `53200` at 13 of 16 looks. No alarm came, probably since each success ends the minute. Longer steps while runs are many were not tried.

**Cost.** A node with hundreds of views merges more often. While the disk is low nothing new is durable, so a restart has more rows to read.

**Test.** `RunStackTest.runsStayFew…` and `mergesFreeAMemory…`, `ViewAlarmsTest`.
