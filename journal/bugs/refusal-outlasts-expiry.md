# A node refused key ranges for which an expiry had made room

**Found by** the operator's tester (a model). A replaced node with 94 MB free refused an index of 20 MB, with an alarm. In another run the alarm came back after the node had caught up.

**Cause.** For ten minutes a refusal kept the need that was estimated before the index shrank. And it stood again whenever the free space fell below that need.

**Fix.** A refusal ends for good once there has been room. That of a key range also ends once the cluster has a fifth fewer rows with keys.

**Test.** `DiskReserveTest.aRefusedKeyRange…`, `DiskRoomTest.aRefusalThatHasEnded…`.

**Cost.** A copy that still does not fit is begun once more. After a smaller change the node still waits for the ten minutes.
