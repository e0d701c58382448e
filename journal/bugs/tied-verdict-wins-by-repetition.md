# A wrong verdict could win a tie, and an outvoted copy could go on judging

Both need a copy of a key shard that already judges wrongly, through a bug or bad memory.

| How it showed in the simulator | Cause | Fix |
|---|---|---|
| An outvoted copy kept its index. | `Outvoted` was sent once, and lost. | `RebuildOrders` repeats it until it is confirmed. The leader ignores that copy meanwhile. |
| A new row was excluded as a duplicate, without an alarm. | The leader discarded two tied answers, but their nodes went on repeating them. The first to arrive stood alone, and was committed. | An outvoted copy withdraws its answers. |

**Limit.** The order lives in the memory of the leader that gave it. If it is lost and that node dies too, the copy is rebuilt only when it is next outvoted. An entry in the ledger would close that gap, and was not built.

**Test.** `WrongVerdictTest`.
