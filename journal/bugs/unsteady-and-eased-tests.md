# Tests that were unsteady, eased, or failed for any reason

**Found by** the reviewer (a model), and by failed full runs whose logs were not kept. So the races below were found by reading, and none is proved to be the one that struck.

| Test | Race | Change |
|---|---|---|
| `TwoCopiesTest` | No leader reached the copy, so any entry after its folder was copied, such as a mark of lag, left it behind for good. | Its side of the cut reaches it. One case now always writes after the copying. |
| `WholeClusterTest` | It took the ledger's holders for nodes that have their files, and compared a damaged file that its node may drop at that moment. | It waits for the files, and looks again. |
| The console's | An answer of a second or more reads `1,234 ms`, which a pattern refused. A refreshed panel can move Run from under a click. | The pattern takes commas. Run is pressed by key, except where presses are tested. |

Holding each click for 150 ms, and delaying each request by up to 3 s, failed none of the console's tests in two runs each.

Edits after a failure, checked by a model that had not made them:

| Test | Verdict | Change |
|---|---|---|
| `WholeWritesTest` | Hid [a bug](lost-appends-refuse-writes.md) | As strict as before, on more seeds |
| `RestartNoteTest`, `UsedNoteTest` | The wait for papers hid [a bug](crashed-voter-forgets-new-members.md). Service after healing was no longer checked. | Both are tested. |
| `LargeClusterTest` | Its seeds hid [a bug](slow-leader-delays-readable-rows.md) | A test that shows it |
| `AllAmendedTest` | The old test was wrong, but the new one weaker: no read overlapped the judging. | The readers start at once, with `winnow.fresh`. |
| `TransactionsTest` | The old test demanded more than the manual. The new one checks as many exact numbers, and twice as many balances. | It also bounds the lowered numbers under load. |
| The simulator's `Consensus` | True to life: of three real nodes, one that ran 10 ms in each 200 for 20 s was never marked down. | None |
| `LeadershipTest` | It followed a deliberate change, but left past lateness untested. | It tests both. |

Tests of known bugs now rule other causes out. `UnreachableRowsTest`, `LongRegexTest` and `AllAmendedTest` first pass like work without the trigger. The flood in `StatementFloodTest` must refuse nothing, and its standstill must end.
`DiskReserveTest` needs more new keys than the disk had room for. The view is still held back by a row and not by a flood, and the simulator still overstates its flood.
