# A swap dropped the options that give a table's rows their meaning

**Found by** a reviewer of c6ed313f (a model), who read `TableCopy` and then showed each case on a real node.

**How it showed.** A copy made by `CREATE TABLE AS` has no options. Once it had its source's name:

- Without `cancel_column`, cancelled trades counted again in `latest.*`: 170 for 120.
- Without `time_of_day = short`, a Parquet file that was loaded again got other keys, and counted twice.
- Without `expire_after_backup`, rows expired that no backup had.

**Cause.** The check of copies had its own list of what a copy may lack, and `restore --table` another. A new option was in neither until somebody remembered.

**Fix.** `TableOption.succession` is one switch without a default. `Successor` refuses a table that lacks a `REQUIRED` option, and a restore keeps those and the `OPTIONAL` ones.
The same mistake was in three more ways to swap, which are checked too: an empty copy (`WITH NO DATA`), a new table under the name that a rename has freed, and filling a table that has the name already.
The check runs before the ledger's entry, so old and new nodes still apply an entry alike.

A tester of the fix found that it also refused to drop a staging table, and refused the last step of `restore --table`. A drop now looks only at younger tables, and a restored table is as it was saved. A copy with other names in its key, which had passed, is known by its shape.

**Options that lost.** Carrying the options over by itself cannot work for `cancel_column`, which is fixed, and would silently change the spelling of a copy that feeds have filled meanwhile.

**Cost.** A copy of an old table with text in its key must state `time_of_day`, if only as `unknown`. The error gives the statement.

**Test.** `SuccessorOptionsTest`.
