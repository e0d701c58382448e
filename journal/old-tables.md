# Tables from before an upgrade

Four wrong answers had one cause: an earlier release had not recorded a fact, and a later one assumed it.

| The fact | What went wrong | Recorded since |
|---|---|---|
| How keys spell a time of day | [A resend in another format counted twice](bugs/parquet-time-of-day-spelling.md) | 0.8.0 |
| Where large loads begin and end | [A floor split one](bugs/backup-or-floor-splits-a-load.md) | Level 2 |
| What names and columns meant | [The past changed](bugs/reused-names.md) | 0.6.0 |
| Whether a backup has just the keys that showed | [`keys.*` changed](bugs/restore-revives-forgotten-keys.md) | 0.7.0 |

Two earlier attempts had refused every upgraded table, and were taken back, since no table could get out of it. Now only the operation that needs the fact is refused, and an admin can state the first three as options of the table.
Options already had a statement, rights, a listing and a place in backups. Their cost is that 0.7.0 cannot list an option that it does not know, so they wait for level 3.

## Which tables are old

Level 2 did not record where it began, and a table has no date.

| Option | Why not, or why |
|---|---|
| Every table from before level 3 | A cluster that 0.7.0 founded would meet refusals that it does not need. |
| The time of `FINALIZE` in the log of changes, turned into a watermark | A load can outlast any margin, and the line has one node's clock. |
| Ask the log each time | It keeps 10,000 lines, so new tables would turn old. |
| **The order of the log's lines, kept at level 3** | A whole log without `FINALIZE` shows a cluster that began at level 2. Otherwise a table is new if its `CREATE` follows that line. `OldRows` keeps one number and the line. |

A cluster that is founded at level 3 gets the record with its first entry. At first it did not, and its own tables turned old once its log had rolled over, or after a restore.

A backup from before level 3 does not show its cluster's level. The count of time seemed to, since only 0.7.0 keeps it, but 0.7.0 also counts in a cluster of level 1. So all its rows are taken to be old.

## Which of those lack a fact

- **Spelling.** Any with old rows and a key that is not all numbers or times. Only a typed time of day that goes into the key is refused. Looking at the stored keys would take a scan for each load, and ids such as `14:30` prove nothing.
- **Loads.** Any with over 200,000 old rows, which is what one statement shows at once. Statements with fewer rows showed in parts if their keys passed a 25th of the heap. The ledger has no trace of that, so the expiry itself adds up the old keys, and refuses above 3 MiB, the limit of the smallest node. A retention that waits for this reason only logs it. A session with `winnow.atomic` off had asked for its rows to be stored in parts.
- **Names.** The log is followed through renames. A change that it has and the catalog's past lacks was made before 0.6.0. The doubt ends a day after that line, or at level 3 if that is sooner.
  Ending it only at level 3 would need no clock, but `verify` and `export` would fail on a busy cluster until then. The present watermark passes, since live reads give that answer anyway.
  The whole table is refused, and not only its changed columns, since a name that came or went can also change what a subquery's names refer to.
- **Keys.** The read itself is checked, and not the restore, which also covers the clusters that 0.7.0 has restored.

## With other features

A whole restore keeps the record and the options. `restore --table` numbers rows anew, so it writes `time_of_day = unknown` for an old table. A copy by `CREATE TABLE ... AS` is a new table, and must be given its source's `time_of_day`.
Only an admin can state a fact. Amendments and closing need none. Retention that waits frees no disk, hence its alarm. A clock that was wrong by over a day can end the doubt about names too soon.
In a half upgraded cluster, nodes of 0.7.0 refuse none of this.

## Tests

`OldFactsTest`, `UpgradedRowsTest`, `BackupBeforeFinalizingTest`, `RestoredKeysTest` and `KeySpellingsTest`.
