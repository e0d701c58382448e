# RETURNING, and what more tools needed

## RETURNING

ORMs append it to their inserts. A row's verdict comes after its commit, and a loser must never be shown as stored.

| Option | Why not, or why |
|---|---|
| Echo the rows that were sent | A resend with another amount would look stored. |
| Look the keys up afterwards | It would return another sender's winner, and could not say whose row won. |
| Commit early, inside a block | ROLLBACK could not undo it. |
| **Commit, and read the winners among the statement's sequence numbers** | One entry numbers a small write's rows for a table, in order, so they are one range. The read is an ordinary query, with its rights, limits and verdicts. |

The writer's answer was not enough to find that range. It is the end of the last table's rows, and a writer that has skipped a state of the ledger gives only a bound above it.
So the writer tells each table's exact end apart, and where it cannot, the statement fails with an unknown outcome. A large transaction's pieces are numbered among other rows, so it is refused before it commits.

| With | |
|---|---|
| Versions | A winner is returned even if a higher version has superseded it. |
| Expiry, closed periods | A resend of an expired key loses as ever. A closed period refuses the rows before any is stored. |
| Swaps, changed columns | The query is planned anew before the commit. If the name or the result's types change after it, the error says that the rows are stored. |
| The past | Refused under `winnow.as_of`, which would show none of the rows. |
| Rights | It needs SELECT, checked before the commit and again at the read. |
| Backups, a full disk, a wrong clock, a half-upgraded cluster | It stores nothing of its own, reads no clock and sends no new message. |

## Several arrays side by side

A subscript reads its whole array, so stepping through arrays by subscripts is quadratic. A full join on the places cannot read an outer row, which Django's query of indexes needs.
So each array is unnested with its places, and all are grouped by place and sorted. The sort matters: within a statement, the first row of a key wins. Keys are still read exactly, since that check follows values through aggregates.

## A wrong step

Npgsql finds arrays by joining `pg_type.typreceive` to `pg_proc`. Giving `pg_proc` that one row broke psql's `\df`: a query of an empty table may call functions that Winnow lacks, and it was empty no longer.
Now only a join on a type's function column sees rows there. Npgsql itself was not run, only its queries.

## A broker's quota

A throttling broker answers at once, and tells the client to keep still for a while. Kafka's network client then calls the connection not ready, and after 5 s that was taken for silence.
The wait is now a step of its own, which does not count towards a stall.
