# Partly open: catalog functions refused a `regclass` as too complex

**Found by** the tester of the SQL fixes (a model). 0.4.0 answered.

**How it showed.** `pg_get_viewdef('v'::regclass)` and `has_table_privilege('t'::regclass, 'select')` failed with `54001`.

**Cause.** These functions are written out with their argument, here a subquery, at seven places, each under the guards of those before it. Which change made the count pass its limit was not traced.

**Fix.** The argument is computed once.

**Test.** `CatalogFunctionsTest`.

**Cost.** None seen.

**Still open.** Three calls of `has_table_privilege` in one query are refused so, where 0.4.0 refused five and took three. By reading, each subquery that is not tied by an equality copies the subqueries that it depends on.
The same test shows it as a known bug.
