# A statement ran twice if a column was added meanwhile

**Found by** a tester (a model), with four feeds beside `ADD COLUMN`. No release had the first form.

**How it showed.** `INSERT ... RETURNING *` by the simple protocol stored its row twice, and answered that it had lost. With a random key, both rows won.
`CREATE TABLE IF NOT EXISTS ... AS` found its own table at the second run, skipped, and committed it empty and without a link to its source, so that it could be swapped in.

**Cause.** `Session.start` prepares and runs a statement again when its columns have changed since it was planned. That is right for a read, but these two had by then committed rows or made a table.

**Fix.** `RETURNING` never lets that error out. It reads the winners with today's columns, and gives those that it had described. If one of them is gone, the error says that the rows are stored.
A statement that has changed the catalog is not run again, and fails with `40001`.

**Tests.** `ReturningTest.aColumnThatIsAddedMeanwhile…`.
