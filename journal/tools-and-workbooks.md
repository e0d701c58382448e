# What tools ask of the catalog, and workbooks

**Method.** pg_dump, postgres_fdw, Flyway and ADBC were run against PostgreSQL with its statements logged, and then against Winnow.
Most of what they lacked was catalogs that are always empty.

**Keeping `raw` out of a dump.** pg_dump would dump the `raw` and `excluded` views, and stop at their empty definitions. Hiding them
would hide them from every tool. They are listed as members of a built-in extension, which pg_dump skips.

**A wrong step.** Computing `tableoid` above an empty table hid from the planner that it is empty, and psql's `\d` broke on functions
that no row reaches. Empty tables now have it as a column.

**`set_config`** changes the session, and queries run on other threads and nodes. So it is a statement of its own whose query only
computes the arguments. That covers every call that these tools make.

**Advisory locks.** Answering "true" would let two Flyways migrate at once. A lock in the ledger needs a new command, and cleaning up
after dead sessions. Chosen: note the claim, then ask every node that is up. It costs a call to each node, which suits a migration.
Like a ledger's lock that is taken from a dead holder, it does not exclude a holder that was only cut off.

**Workbooks.** fastexcel streams and has one small dependency; Apache POI was not tried. It drops control characters and the blanks at the
ends of an inline string, so those are coded or shared. A sheet keeps 15 digits. Longer numbers could be rounded, refused or written as text:
text keeps them exact, and the command warns that sums skip it. A refusal at the row limit took 9 s for three columns.
