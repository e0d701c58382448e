# A join that spilled on a holder was refused for wide rows

**Found by** the tester of short memory (a model). 0.4.0 has it.

**How it showed.** On a node of `512m` with `exec.spillBytes=800000`, 100,000 rows joined to texts of 3 kB failed with `53200`, five times of five. With default settings it was seen once, on busy nodes.

**Cause**, by reading. A page ends only between scanned batches, and such a join reads all of them before it yields a row. Spilled groups are also read back before their memory is reserved.

**Fix.** A small side spills only when the pool has no room for its table. The scan then pauses once its rows could fill the page, and the join yields them. Each such step spills the side anew, unless there is room by then.

**Test.** `SpilledWideJoinTest`, whose side has keys too large for the pool. Without the pause, its first case fails with `53200`.
