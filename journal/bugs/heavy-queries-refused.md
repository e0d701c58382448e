# Open: heavy queries are refused with `53000`, where they should wait

**Found by** the reviewer of the manual (a model), as [caveat 42](../caveats.md). Weakening scheduling.md was no fix, and is undone.

**Cause.** A node holds at most 256 shuffles, and has one thread for slow scans for each 8 MB of heap.

**No fix was tried.** By reading, the two plain ones do harm. If shuffles waited at a full node, they would keep their places on others, and two full nodes could wait for each other for ever. They need one line for the cluster.
A slow scan that may not stand aside would keep its place, and hold up every cheap one. It needs to give up its batch and queue again.

**Tests.** `WorkerTest.threeHundredShuffles…` and `StepWatchTest`, as known bugs. Both are in the simulator.
