# A long export of a table with a retention was refused every time

**Found by** a model whose part is not recorded.

**How it showed.** An export or query that took longer than a step of the retention failed with `72000`. No file was written.

**Cause.** Rows were freed 20 s after the floor had passed them, whoever still read them. An export begins again once, which helps only if it fits between two steps.

**Fix.** Each node lists the queries that it coordinates (`RunningReads`), and an export from `export_begin` until its connection ends. Before the leader frees rows, it asks all nodes that are up (`ReaderPoll`).
A new leader asks for itself, and a dead node's reads end [a minute after it](paused-reader-loses-expired-rows.md), so no lease is stored. A hold ends after `expiry.holdMillis`, so that no reader can fill the disks.

**Not chosen.** A backup's `RowHold` is one ledger property. Many nodes would overwrite each other's, and each would take an entry a second.

**Failed attempt.** Demanding a poll from after a backup's latest renewal freed nothing during a backup with a grace of 0. `BackupDuringExpiryTest` timed out.

**Tests.** `CommandsDuringExpiryTest.anExportOutlasts…` and `aQueryKeepsItsRows…`. The first used to wait until the export's own rows were freed, and now waits for those of a table that expired later.
`anExportBeginsAgain…`, `ExpiryTest.aHalfReadCursor…` and `LatestRowsTest.aRunningReadIsRefused…` now set a short limit, and so show that a hold ends.

**Cost.** Each freeing takes a call to every node, and comes about 1 s later, or 5 s if a node is silent. Any reader can keep a table's expired rows on disk for a day. It needs the finalized upgrade.
