# After a lost expiry, the watermark stood for all tables

**Found by** the tester of the operator's tools (a model).

**How it showed.** `ledger.accept_damage` lost an expiry, and the freeze that it had caused. No table's rows got verdicts any more, and expiring the rows again failed with `57P03`.

**Cause.** The ledger wanted a log again, of which only a stub was left, and `Thaw` can make no log from that. The key index was ahead of the ledger, so it was rebuilt,
and waited for that log's keys. An expiry counts its rows, and needed the log too.

**Fix.** Once no holder has given the log, `StubbedLogs` lets the stub give its keys, with the ledger's numbers and losers. Reads of other columns are refused, and the alarm names the table.
When all its rows have expired again, the extent is frozen as that stub. If the ledger has also lost its last rows, a shorter stub is made.
Making a log with empty values was rejected: reads that began before the expiry would have returned them.

**Cost.** A shorter stub may be on one node only, until the expiry's grace ends and the others may fetch it.

**Where no file is left.** The lost entries may also have dropped a table, or removed its spent keys. The rebuild then waited until the table was dropped, and all tables with it.
It cannot just pass over those keys: to the nodes, this is the same as losing every copy of live rows, whose duplicates would then win. So the table now leaves the index whole, as a dropped one does.
A holder answers that the rows are lost only after it has asked all others for them, a copy reports only what all holders said, and the leader acts only on the word of all copies of a range.
Its entry, `LoseKeys`, is a fence. Rows of the table that were numbered and not judged put it in doubt, which already refuses reads.

| Also weighed | Why not |
|---|---|
| Only while the table has no row waiting | Its feed reconnects in the first second, so that is the rare case. |
| A mark in each index, and none in the ledger | One row of the table would hold its round again. |
| Taking the mark back when the files return | Every index would have to be rebuilt, and the rows that passed unjudged could not be judged again. |

**Cost.** The table is then beyond repair in place. Its waiting rows never show, and some may have been acknowledged, which takes 10 to 60 s without a verdict. It needs level 4.

**It first needed no operator, and that lost rows.** The tester of these fixes (a model) gave a lone node a sector that failed for seconds, or hid its logs at one start. Four seconds later the table was given up, with a row that had been acknowledged meanwhile.
Before, the node had recovered by itself. My wrong guess was that the word of all holders proves a loss. The step now also needs `ledger.accept_damage` on every copy's node, as `withoutAnOperatorsWord…` shows.
And a file that exists is never given up, however it reads. Trying it for ten minutes came first, but that let a wait decide.

**Two more holes in the first version.** If the lost rows had no verdicts themselves, their round lacked its count, and stood even after a drop. Their holders now give `PlaceholderKeys` for them.
And a checkpoint reads no row through a query, so it would have saved the doubted verdicts for a restore to show. A backup's cut now checks for doubt.

**A retired holder was taken for a lost one.** A rebuild keeps its lists of holders. If all on one were drained meanwhile, none had to answer, and the copy could report sound keys as lost. The same tester saw this in the code, and it was not shown on real nodes.
Now a holder is excused only if it was already retired in the state that listed it. Otherwise the rebuild goes on with new lists.

**Tests.** `LostKeysTest`, `LostEntriesTest.theKeysOfAStubServeUntilItsRowsExpireAgain`, `otherTablesAreJudgedAfterADropIsLost`, `aResendOfALostKey…`, `lostRowsThatHadNoVerdicts…` and `keysAreNotGivenUpWhileAHolderIsAway`.
