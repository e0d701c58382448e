# The catalog's identities and past

The catalog held only its newest state, with roles, grants, views and subscriptions as texts in one map, keyed by name. A read of the past used today's columns.
After `ADD COLUMN`, a `NATURAL JOIN` at one watermark went from 24,990 rows to none, and after `RENAME COLUMN` a recorded query no longer ran. Earlier bugs had
the same root: [names that were given again](bugs/reused-names.md), [changes that outlived what they had read](bugs/changes-outlive-what-they-read.md) and
[a restore that dropped its own role](bugs/restore-drops-own-role.md). Each fix had rebuilt identity from names, in a class of its own.

Now each object has an id and a revision, and whatever refers to it does so by id. For each name, the catalog keeps the spans of watermarks in which it stood for an id, or for a column's position.

## What is kept of the past

| Option | Why not, or why |
|---|---|
| Refuse a table's past after any change to it | One added column would end every recorded report. |
| A whole catalog for each change | Snapshots and backups would hold each copy in full, and rights must be today's anyway. |
| **The spans of each name** | Three numbers for each change. Columns keep their positions, so a plan of the past scans today's table by position. The holders, the key index and the cache of aggregates need not know of it. |

A catalog for a past watermark gets a version of its own on that node, so the cache of plans needed no change. Live reads never need one.

## Names that came later

A query of the past may use today's names, as it could before. That can give a second answer in two ways.

- A later name could capture one that the query meant: `EXISTS (SELECT FROM confirms WHERE currency = 'EUR')` meant the outer table's `currency` until `confirms` got one.
  So a later name counts only where no name of that time fits, in any scope.
- A later name could itself be given again, or be captured by a still later one. So it is refused once two things have had it since the watermark.

Planning twice, first without later names and then with them, was the first idea. It fails for a query that needs one later name, and whose other name is then captured.

## How a change takes its number

While no rows come, the watermarks before and after a change would be equal. A rename, an added column, a replaced view and a name's second use therefore take a sequence number.

| Option | Why not, or why |
|---|---|
| The ledger skips a number | Rounds, key shards and the timeline all rely on each number's having a row. |
| **One row in a hidden table, which the same entry drops** | It existed for reused names. It needs the path of a row to be healthy, and live reads wait for its verdict. On three nodes of one machine, in three runs each, `ADD COLUMN` went from 48–79 to 109–124 ms, and a column's rename from 202–205 to 262–305 ms. |

The row is no winner, so the entry adds it to the unused numbers that `sys.coverage` subtracts. That alone would lower the total until the watermark passes the row, so the
ledger also notes the rows that it has yet to pass (`WinnersTotalTest`).

A first `CREATE`, a `DROP`, and changes to roles and grants take none. They begin or end answers, but change none, and a cluster that has numbered nothing can still take a restore.

## Old logs

One node may replay an entry of 0.5.0 that another has in a snapshot, and whether such an entry is rejected depends on the old texts.

| Option | Why not, or why |
|---|---|
| Translate old commands into new ones | Ids would depend on where the snapshot was taken, and old premises hold digests of the old texts. |
| An entry that converts the catalog | Until it commits, every reader would have to know both forms. |
| **Replay by the old rules, and read the objects anew from the texts** | The objects are a function of the old state, with ids hashed from names. The first new change drops the texts. The old rules stay, frozen, in `cluster/ledger/old`. |

Changes from before 0.6.0 have no recorded past: [the past of the tables that they changed is refused](old-tables.md).

## Tests

`PastNamesTest`, which also draws random changes and asks every earlier watermark again, `BackupPastTest` and `OldCatalogTest`.
