# A wrong verdict could win a tie, and an outvoted copy could go on judging

Each case needs a copy of a key shard that already judges wrongly, through a bug or bad memory.

| How it showed in the simulator | Cause | Fix |
|---|---|---|
| An outvoted copy kept its index. | `Outvoted` was sent once, and lost. | `RebuildOrders` repeats it until it is confirmed. The leader ignores that copy meanwhile. |
| A new row was excluded as a duplicate, without an alarm. | The leader discarded two tied answers, but their nodes went on repeating them. The first to arrive stood alone, and was committed. | An outvoted copy withdraws its answers. |
| The same, in a later round. | The order was lost and its leader died. The one sound copy that was left could not outvote the faulty one. | The leader passes the order to every voter, and each repeats it. |

**Limit.** The first answer still covers a round, and one other copy cannot raise the alarm against it. A new leader also knows nothing of a tie that had led to no order yet.
An entry in the ledger would change neither. An alarm for each such tie would refuse a table's reads even when the committed answer was the right one, and was not built.

**Tried.** In 320 simulated runs on 3 to 7 nodes, one copy answered wrongly, and crashes, pauses, cuts or lost messages came at about the time of the order. None committed that answer or stalled.
In 480 where a tie's fault could come up to 200 ms before the order, and no voter repeated it, 17 committed it, 14 of them without an alarm.

**Test.** `WrongVerdictTest`.
