# After an upgrade, a view with `*` of a `sys` table failed with `XX000`

**Found by** the tester of the operator's tools (a model).

**How it showed.** Views that 0.5.0 had made of `sys.tables`, `sys.nodes`, `sys.coverage` and `sys.roles` gave an `ArrayIndexOutOfBoundsException`.

**Cause.** A view records the columns of the users' relations that it reads, but not those of built-in ones, and 0.6.0 added some.

**Fix.** If a view's query has another number of columns than the view, it is bound again with `*` of a built-in table standing for just the names that the view has. If the names then differ, as when the view renamed them, it is refused with `55000` and a remedy. Only such views are bound twice.

**Test.** `OutgrownViewsTest`.
