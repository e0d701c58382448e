# After a rename, the listed query of a view of the latest rows gave other sums

**Found by** the clients tester (a model).

**How it showed.** After two columns had swapped a name, a view of `latest.events` gave 150, and its text in `sys.views` 145.

**Cause.** [An earlier fix](dump-has-stale-view-text.md) restated columns only for the schema `public`.

**The same mistake elsewhere.** `raw`, `excluded` and `keys` were as stale. The subquery that stands for a changed table lacked `_replaced_version`,
and its `_seq` was no longer hidden, so it got into `*` and into natural joins.

**Fix.** `ViewText` restates the columns in every schema, with that schema's system columns. Where this unhides one, stars and natural joins name their columns.

**Test.** `ListedViewsTest`, seen failing.

**Cost.** Longer definitions. A listed `count(t.*)` of a changed table in `public` stays in the form that PostgreSQL restores, which Winnow at first refused with `0A000`.
It now counts a subquery's rows by a column that is never NULL (`ListedViewsTest.aListedQueryThatCounts…`).
