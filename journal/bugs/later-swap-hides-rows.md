# A copy that a later transaction swapped in hid acknowledged rows

**Found by** the tester of the manual's caveats (a model). The manual only warned of it.

**How it showed.** `CREATE TABLE next AS TABLE a`, a row for `a`, and then `DROP TABLE a; ALTER TABLE next RENAME TO a` lost that row. Expired keys won again in the same way.

**Cause.** Only a transaction knew what it had copied.

**Fix.** `TableSources` keeps a link from each copy to its sources, with a watermark. A later rename or drop puts the check that the ledger already had into its entry. Links are
catalog properties, which 0.6.0 stores and ignores, so the fix holds before an upgrade is finalized.

**Attempts that failed.**

- A link as a step of every commit would make each `INSERT ... SELECT` a change of the catalog: slower, and limited to 1,000,000 rows. Without other changes, it has an entry of its own.
- Storing it ahead of a transaction with changes left it behind when that failed, and the retry was refused.
- Taking the last copy's watermark would pass a copy that is made venue by venue while feeds run.
- Counting any query that filters only by `_seq` passed `_seq > n`, a limit and a join, as the tester of the fix (a model) found. `TableTail` now admits one shape. A catch-up also hid a column that the source had gained.

**Tests.** `SwappedCopyTest`, from `aLaterTransactionSwapsACopyInOnlyOnceItHasCaughtUp` on.

**Cost.** One more ledger entry for an `INSERT ... SELECT` that sets or raises a link. Dropping a table of which an outdated copy exists takes `winnow.check_copies = off`.
Copies that 0.6.0 made, or a client by way of a file, have no link.
