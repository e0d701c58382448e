# One failed request ended a checkpoint's try

**Found by** a tester (a model), with a store that failed one request in ten. Checkpoints came 15 to 20 s late. No row was at risk.

**Cause.** Uploads and the last check of them were repeated. But a try also finds the chain's end, looks at up to several hundred older objects, and writes its pages and itself. One failure among those ended it, and the next began from the start.

**Fix.** Every such step is made up to five times, by one helper. The first failure shows as the storage's `problem`, as an upload's does.

**Cost.** A try takes five times as long to give a silent store up. The problem shows as soon as before.

**Test.** `BucketSimulationTest.aStoreThatFailsOneRequestInTenEndsFewTries`: 34 checkpoints in 20 simulated seconds, and 1 before.
