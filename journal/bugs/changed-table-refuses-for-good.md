# A write that met its table's replacement was told not to send its rows again

**Found by** the record tester and the connectors tester (models).

**How it showed.** While a table was replaced in one transaction, feeds got `42P01`, or 404 over HTTP. A node that had been paused refused rows for the new table with `42601` or `22P02`,
and a query that had only just been prepared with `0A000`.

**Cause.** A commit looked its table up by id. Within a block or a pipeline, rows are checked against the node's own catalog, and only their success was checked again.

**Fix.** A table that goes before the commit is a conflict, or `40003` if the rows may have reached it. Before a write's error blames the statement, the node makes sure that its table is current.
A query whose columns change within the transaction that prepared it gets `40001`.

**Tests.** `ChangedTableTest`. `SwappedCopyTest` no longer lets its feeds get `42P01`.
`winnow promises` still demanded `42P01` of a write that races with a drop, and so failed the full check. It now demands a conflict, and takes `42P01` only if the name is left without a table.
At first it also took any `40003`, and then dropped that table unchecked, which its reviewer (a model) found looser than before. It now takes only the one that names the drop, and goes on to check the new table.

**Cost.** A write with a bad row may take one read of the ledger.
