# Partly open: a transaction of over 16 MiB shows in pieces, and can leave its first rows

**Found by** the developers (models), who had documented it as a limit.

**How it showed.** Three nodes, one transaction of 3 million rows (about 190 MB), and the rows that it left:

| It ends with | Before | Now |
|---|---|---|
| A bad row, ROLLBACK, or a connection lost before COMMIT | 0 | 0 |
| A cancel request during COMMIT | 139,264 | all |
| A connection lost during COMMIT | 172,032 | all |
| `pg_terminate_backend` during COMMIT | 184,320 | all |
| `statement_timeout` during COMMIT | 1,904,640 | all |

**Cause.** The rows wait on the node until COMMIT, and are then numbered in pieces. Each of those four interrupted the thread that sends them.

**Fix.** Once a piece may show, the commit defers cancellation to its end, as PostgreSQL does past its point of no return. If a read caused the commit,
that read is canceled afterwards. A transaction that fills only new tables can still be canceled, since they are out of sight.

**Tests.** `LargeTransactionTest.aCancelRequestOrAHangUp…`, `theReadForWhichPieces…` and `piecesThatAreOutOfSight…`.

**Cost.** Such a commit can outlast `statement_timeout`, a role's too. An admin stops it by revoking the right.

## Still open

[A block of several statements](bug-large-block-leaves-a-part.md) now shows whole up to 256 MiB, with 16 MiB of keys. Of any other large transaction, readers see the pieces as they come. A crash of the node, a fault or overload that fails a write, a lost right or lock, or another
connection's change to its tables still leaves the first rows, with `40003` or a broken connection. `SqlPromisesTest.aLargeTransactionShowsWholeOrNotAtAll`
is expected to fail, and shows the former. `LargeTransactionTest.aFaultDuringTheCommit…` and `aRightThatIsRevoked…` show the latter.

**The attempt.** A build without the limit numbered each transaction by one entry. Three nodes of 2 GB shared a busy machine, keys had 32 characters, and another
feed wrote single rows to another table through another node. Each case ran once.

| Rows | In pieces: the other feed's slowest acknowledgement | By one entry |
|---|---|---|
| 1 million | 0.2 s | 0.5 s |
| 5 million | 0.2 s | 5.2 s |
| 20 million | 0.3 s | Two of its writes failed with `40003`, and the commit took 23.5 s for 3.4 |

That build also holds the whole transaction in the writer's heap, and its keys in one round. It was dropped.

| Weighed on paper | Against it |
|---|---|
| Number in pieces, and hold readers' watermark before the first | The watermark is one number. All feeds' rows would stay unreadable for as long as the transaction takes, and its writer would hold the watermark. |
| Hide only its rows until the last piece | Another feed's row that loses to a hidden one shows as neither winner nor duplicate, and would have to win if the transaction failed. |
| Store all pieces unnumbered, and let one entry oblige the leader to number them | It would end the leftovers, not the showing in pieces. See below. |
| Refuse such transactions | `\copy` and HTTP uploads of any size are documented to work. |

**The second attempt** took the heap out of it: rows go from the spool to their extents, and one entry numbers them. That works, and became the fix for blocks. What stops it at a limit is judging.
No `as_of` may split the transaction, so its numbers are consecutive. The watermark is one number, so every later row of any feed waits until all its keys are judged.
With cold keys, 400,000 were enough to fail other feeds' writes with `40003`. In pieces, those feeds waited 1.2 s at most.

| To get | A later attempt needs |
|---|---|
| Any size shows whole | Keys that are judged before they are numbered, into an index of their own, which is checked against the winners since and joins the shard's in one step. |
| Any size leaves all rows or none, but shows in pieces | `Pouring`, and a pledge in the ledger's state: the pieces' ends, which any leader goes on numbering. A pledged extent must not close, and must be repaired with its unnumbered rows. A `REVOKE`, the next holder of an advisory lock, a backup, and any change that its own changes conflict with must wait for it. It was not built. |
