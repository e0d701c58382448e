# A backup, an export or a floor kept a part of one transaction

**Found by** the testers of leads and of recorded histories (models).

**How it showed.** A backup beside a COPY of 4 million rows restored 1.9 million, and `verify` passed. `EXPIRE BEFORE` and `retention` removed the first part of such a load, also of one that had made its table.

**Cause.** All three avoided only the inside of a round. A large transaction is numbered over many rounds, and nothing recorded where.

**Fix.** Backups and exports wait for a round's end with no such transaction under way (`CutPoint`). From level 2 on, the ledger notes each one's span in its tables' lifetimes, and a cut-off inside is lowered to its start. One below the watermark at which a table first showed with its rows counts as 0, at any level.

Waiting alone would never end beside loads that overlap. So once the oldest has ended, the waiter asks new ones to pause (`LoadPause`). Leaving the partial rows out of a backup cannot work, since later rows may have lost to them.

**Cost.** A backup or export waits for loads, and large loads can wait for each other meanwhile. Rows of a span expire as late as its last.

**Older loads** have no span, and their segments look like any others. A cut-off among over 200,000 such rows, or over 3 MiB of their keys, is [refused until an admin accepts it](../old-tables.md) (`BackupBeforeFinalizingTest`).

**Failed attempt.** FINALIZE noted how far rows were numbered, and a cut-off below that number counted as 0. Before FINALIZE, so did any below the watermark. The load then stayed whole.
But of ten statements of one row each, `EXPIRE BEFORE` the last removed none, before FINALIZE and after it. All of a table's older rows could expire only together, so `retention` would keep them for up to twice its time,
and no part of them could be expired to free a full disk. That would hit every upgraded table with a floor, to spare the few loads at one. The split loses no row that the cut-off did not name.

Not tried: having this release's writers note spans in catalog properties, which 0.6.0 can store. That would mend the test's case, but no load that 0.6.0 itself took.

**`restore --table`** numbers rows anew, and dropped the spans. Its rows now expire only all together (`RenumberedRows`). Carrying the spans over would not do: a backup has none for a dropped table or for expired rows, and the new rounds can cut small transactions too.

**Test.** `WholeLoadsTest`.
