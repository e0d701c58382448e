# Columns change, and stored rows do not

A wider or dropped column needed a copy of the table, swapped in with the feeds stopped, and a closed period forbids that. Raw rows are never rewritten, so
whatever a change does must be done by the catalog and by readers.

## A dropped column keeps its place

It stays in the table's list with the sequence number of its drop, and its name is free. Logs, segments, keys, options and indexes all go by position, so none of them knows.
Later rows have NULL there. Whatever lists columns for people uses `Table.visible()`.

`_differs` was the hard part. Holders keep each finding for good, and the past must not change.

| Option | Why not, or why |
|---|---|
| Compare only today's columns | A resend that differed only in the dropped one would stop differing, also in the past. |
| Compare the columns of the query's watermark | One loser would have two findings, and holders keep one. |
| Skip a dropped column where the loser has NULL | A resend that had sent NULL before the drop would change its finding. |
| **Compare it if the loser was numbered before the drop** | One finding for ever. The number is the first of the dropping commit, so that commit's own rows count as later. |

## Most widening costs nothing

All integers are stored as longs, and texts as their bytes. The exception is a numeric that passes 18 digits, which is also the likeliest request: it goes from a long to 16 bytes.

| Option | Why not, or why |
|---|---|
| Refuse it | `numeric(18,2)` is the manual's own type for money. |
| A second stored column, and `coalesce` in the planner | It could do any conversion. But the column would lose conditions, totals and indexes for good, and its place in `*` would differ from its position. |
| A type in each block and extent | New formats for logs, large transactions and backups. |
| **Add a column that is dropped from the start** | Rows of different widths already get different blocks and extents, on every path of a write. So a width tells the form. Readers convert old values as they read them, and turn a wanted value into a long. |

Old segments keep their sums. Only a grouping or a condition on that very column passes their totals over.

Refused: another scale, and `real` to `double precision`, since a resend of the same text would then be stored as another value than its winner. And `char(n)`, whose values are stored padded.
One such case is left: a `varchar(n)` drops spaces beyond its length, and keeps them once it is longer. That resend does differ.

## The past is a cast

The first plan gave a query of the past a table with the old types. But a restore writes every row in today's form, so holders would have had to convert both ways.
Now every scan has today's types, and the planner casts a column to the type that it had. No value below the watermark can fail that cast. The past of a widened column is scanned without conditions, which costs only time.

## No fence

A change that can forbid a write makes every writer check its rows again. These changes forbid none: rows that were checked against the old columns fit the new ones, by `Table.takesRowsOf`.
So the statement only outlasts the leases, as `ADD COLUMN` does, and no feed waits for it. That was wrong for a drop and for a default, which [now set a fence](bugs/pipeline-escapes-a-column-change.md).

Three nodes and their clients shared four cores of a busy machine, in one run. Six feeds sent batches of 5,000 rows by COPY as fast as they could, 383,000 rows/s in all, beside a look-up and a grouped sum.
These are the longest statements, in seconds, from each change's start until 2 s after it. None failed, and three queries gave the same answers afterwards at four earlier watermarks.

| | The change | A batch | A look-up | The sum |
|---|---|---|---|---|
| No change | | 0.28 | 0.12 | 0.18 |
| `varchar(8)` to `varchar(52)` | 0.29 | 0.18 | 0.08 | 0.30 |
| `integer` to `bigint` | 0.15 | 0.17 | 0.03 | 0.08 |
| `numeric(18,2)` to `numeric(30,2)` | 0.19 | 0.18 | 0.03 | 0.43 |
| `DROP COLUMN` | 0.26 | 0.20 | 0.05 | 0.10 |

The sum lost its projection twice, and scanned up to 15 million rows until that was made again. On a far larger table it would be slow for that time.

## With the other features

| | |
|---|---|
| Versions, closed periods, expiry | They read only key columns, which cannot change, and the cancel column, which cannot be dropped. |
| Views | Each is planned over the changed table. Its types follow, and it keeps its past. One whose plan reads a dropped column blocks the drop. Premises keep a new view from slipping in. |
| Materialized views, indexes, learnt projections | Their files are named by a digest of what they store, types included. So those of a widened column are made again, and the others stay. A learnt one whose column changed is forgotten. |
| Subscriptions | They still know a dropped column, and store NULL for it. The tables of rejected messages cannot be changed. |
| Swaps | A copy needs only the columns in use. |
| Backups | They hold dropped columns, for the past. An older part has smaller integers, which a restore accepts. One restored table has no past, so there a dropped column counts for no resend. |
| Rights | Admins only. A dropped column's past is open to the table's readers. |
| A full disk, a wrong clock | The change takes a number, as `ADD COLUMN` does, so it fails where no row can be stored. It reads no clock. |
| A cluster that is half upgraded | Refused until it is finalized. |

It has no state beside the catalog's. Tests: `ChangedColumnsTest`, `ColumnsBesideFeedsTest`, `ChangedColumnsBackupTest`, `KafkaMessagesTest`, and a step in `HistoriesTest`.
