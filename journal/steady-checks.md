# Tests get the cores that their limits assume

Three full checks in a row failed, each for one test that passes most of the time. [Their causes](bugs/tests-that-failed-by-chance.md) differ, but all need a busy machine.
A pass of the suite on seven crowded cores failed three more tests, and others used most of their time limits. The limits of fault tests stay, and nothing is retried or skipped. So the machine had to become less busy.

**What made it busy.** Up to ten of the lab's JVMs share three quarters of the cores, and each node that they started counted all of those as its own.
A node with eight cores or more rehearses until rows come, for up to 40 s of processor time. Many tests send only a few rows, so their nodes rehearsed for as long as they lived.

Six classes of the lab ran in three JVMs on six cores, twice each way and in turn:

| Cores that each JVM and node counted | Processor time | Time |
|---|---|---|
| 18, as on a machine of 24 | 581 and 581 s | 109 and 109 s |
| 6 | 318 and 329 s | 69 and 69 s |

| Option | Outcome |
|---|---|
| The lab's JVMs share their cores, and count six at most | Kept. `ProcessCluster` passes its own count on to the nodes. |
| Bind each of those JVMs to its own two or three cores | Not tried. Seven nodes would start on two cores while a neighbour's idled, and nodes would size their pools as no user's do. |
| Tag `alone` the classes whose limits assume free cores | Kept, for nine more. Their nodes have eight cores and do rehearse, so faults still meet rehearsals. |
| Compare a join's processor time in place of its duration | Not tried. The compiler's work would be in it. |
| Compare the bytes that it allocates, as a ratio | Failed 2 of 3 runs: the usual figure varies from 15 to 26 MB, and copies of the long text add up to 70 MB. |
| Bound the further bytes for each row | Kept in `LongTextJoinTest`. They are under 70, and over 5,400 in two of its three queries with the fix taken out. The bound is 400. |
| Move `SlowFailoverTest` into the simulator | Not possible, since that has no real ledger. Its write needs 17 syncs of 1 s in a row, so no election is lucky enough. Only a test that woke late could have seen the write in time, and the writer now times itself. |

**Restart notes.** Every copy of a released folder has the same identity, so JVMs that opened one shared its note in `/dev/shm`. No failure was traced to that.
Each class of the lab now has its own folder, named by the system property `winnow.notes`, which a launcher passes on to its nodes. A released build ignores it.

**Evidence.** The failed checks had left only eight lines of a message, without the value that was found. `Evidence` now keeps the nodes' logs and dumps the threads, and the summary has both ends of the message and the project's frames.
A test that closes its cluster on its way out has no nodes left to dump, except at a `@Timeout`. A test without a limit now ends after 15 minutes.
