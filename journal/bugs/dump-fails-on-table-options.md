# `pg_dump` failed on a versioned table, and a table with options did not restore

**Found by** the clients tester (a model).

**How it showed.** `definition of view "events" appears to be empty`, and no dump at all. With only a `retention`, PostgreSQL refused the dumped `CREATE TABLE`.

**Cause.** `pg_depend` named the views in `raw` and `excluded` as members of the built-in extension, but not those in `latest`. `pg_class.reloptions` held Winnow's own options.

**Fix.** Every relation outside `public` is such a member. `reloptions` is NULL, and `sys.table_options` has the options as before.

**Test.** `DumpedViewsTest.aTableWithOptionsIsRestoredWithItsRows`.

**Cost.** psql's `\d+` no longer shows the options.
