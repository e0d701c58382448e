# Tests that failed by chance

**Found by** three failed full checks, and by a reviewer (a model) who ran the suite on crowded cores. In these the test was wrong, and not the product.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `SoleVoterCopyTest` | A port was taken just after a kill, in 2 of 6 runs. | `ProcessCluster` took a process with one thread left for dead. That thread still held its sockets and locks. | It waits for a zombie. |
| `OracleTest` | A statement timeout while its tables were loaded | PostgreSQL's limit of 1 s also covered an `ANALYZE` of the tables that other tests had left. | Only generated queries have that limit. Tables are analyzed by name, and each test has its own database. |
| `StorageStatementTest` | Two listings of a bucket differed after `RESET STORAGE`. The message was cut short, so the cause is from reading. | A checkpoint that is under way goes on to its end. No node can call back a request to a bucket. | It allows that one, but lists at once and looks for twice as long. Checkpoints that went on would add ten. |
| `KeptDifferencesTest` | A file's name changed between two listings. | Its extent closed after 2 s without rows. On a slow machine that came before the resends, whose own extent was too small to be frozen until the restart. | It fills one extent of a fixed size, and lists the files once the nodes are dead. |
| `UnreachableRowsTest`, `UnreachableKeysTest` | Readers, and the start of seven nodes, ran into their limits. | Too few cores | The limits stay, and they [run alone](../steady-checks.md). |
| `LateWritesTest` | A broken invariant, `fromKey > toKey`, in its first crowded run | To play a node that is behind, it showed an old state to all services. The sequencer, whose state never goes back, took a range of rounds backwards. No trace was kept, so this is from reading. | Only sessions see the old state. `EmbeddedNode` now reports a broken invariant with its trace. |
| `KeeperRaceTest` | A report took 2.7 s of the 2 allowed, in one crowded run, and 2.2 s in another. | The paused keeper happened to lead the ledger, and the election took two terms. The test assumed that no query in a block asks the leader, but each does. With elections of 4 s, it failed both runs that paused the leader, and neither of the two others. | It makes its table anew until the leader is none of its keepers, and the 2 s stay. A second case makes the leader the first keeper, and allows 5 s more for the election. |
| `OrderlyStopTest` | It hung, past its own limit, in one crowded run. | A node stopped in order while it was another zone's turn, so the rolling restart failed. A failed job of a `Crew` is never done, and the feed waited for that. A tester (a model) on the same machine had sent SIGTERM to a stale process id, which had gone to that node. | The feed ends when the restart fails. |
| `ForgottenTimesTest` | "No watermark is known" for the present, in a full check, long before any time was forgotten | It asked just after the cluster's first rows. Their stamp, the very first, went on growing for up to 250 ms, and a time within it has no stamp before it. A query 130 ms late was refused so in 11 of 12 new clusters. | A second statement ends that stamp first: 0 of 12. The server is unchanged, and still refuses those 250 ms. |
| `HarnessTest` | It found two files where it expected one, every time. | A sole voter had come to leave a link beside its note. | It asks only that the class's folder is used. |

One failure of a full check was the product's, and came every time. Three tests of `WidenedTableTest` got `this node's heap is full` at `COMMIT`. A commit had begun to wait for room in the heap, and asked for the unpacked NULLs of new columns too, which are made a block at a time. It now asks only for the rows that it reads from its spool. No release had it.

These races were found by reading, and were never seen to strike:

| Test | Race | Fix |
|---|---|---|
| `StorageStatementTest`, `SinkTest`, `NodeFiles` | A file of a running node vanished between its listing and its reading. | `LiveFiles` looks for it under its new name. |
| `KeepersTest` | It took a draft for a file that must stay. | Drafts are left out. |
| `RetireNodeTest` | It damaged the copies of a segment that a holder might not have yet. | It waits for them. |
| `UnknownTimesTest` | It slept while the stamps followed the clock. | It waits until rows of another table show that they have. |
