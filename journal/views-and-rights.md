# Views and rights

Any reader saw every member's trades, and any feed could write to any table. Reports could not be saved.

## Where they are kept

| Option | Why not, or why |
|---|---|
| New fields in `Catalog` | Changes a stored record, so every snapshot and backup of earlier releases needs a migration. |
| Properties, set by the session | Two connections can drop a table and make a view of it at once. A grant outlives its table and applies to the next of that name. |
| **Properties, changed by commands that check** | The ledger's state machine keeps names, dependencies and grants consistent, and a backup carries them as it does roles. |

They are keyed by name, not by table id, so that nothing in them depends on the ledger's numbering. A rename moves them in its own entry.
One guard on the catalog's version would have been shorter than the checks, but would fail unrelated definitions that run at once.

A view is its text, with the names and columns of what it read when it was made. A stored plan would tie the format to the planner.
The text alone would show a column added later through `SELECT *`, and would break on a rename.

## Rows that a view leaves out

`WHERE note::int = 7`, pushed into the scan beside the view's own condition, fails with another member's `note` in its message.
Every view is therefore a fence, which only comparisons, null tests and widening casts pass. PostgreSQL makes that an option, off by
default. Here the cost is small: a fenced condition still runs on the holders, right after the scan. One plan serves all users, because
rights are checked on each run and `current_user` is a constant only from then on. The cache of results is keyed by the plan with that constant in it.

`EXPLAIN ANALYZE` prints counts of rows examined and values taken from a join's small side, so it needs the rights of the view's tables.

## The log

A table of its own would keep every line, but a definition would then need the whole path of a row to be healthy, and a new cluster
would not be empty for a restore. The log is the last 10,000 statements in the catalog, written by the entry that makes the change.
