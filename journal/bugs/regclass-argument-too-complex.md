# Catalog functions refused a `regclass` as too complex

**Found by** the tester of the SQL fixes (a model). 0.4.0 answered.

**How it showed.** `pg_get_viewdef('v'::regclass)` and `has_table_privilege('t'::regclass, 'select')` failed with `54001`.

**Cause.** These functions are written out with their argument, here a subquery, at seven places, each under the guards of those before it. Which change made the count pass its limit was not traced.

**Fix.** The argument is computed once.

**Test.** `CatalogFunctionsTest`.

**Cost.** None seen.

## Several calls in one query

Three calls of `has_table_privilege` were still refused so, where 0.4.0 took three or four. Each call copied the query's rows five times, to find the distinct outer values
of its guarded subqueries. Rows that could differ between two readings are kept whole, earlier calls included, so each call was six times the size of the last.

**Fix.** The function now has one subquery, tied by an equality, over a view in which nothing can fail. It needs no guard and no copy. The test makes four calls with each
kind of argument. Five calls with a `regclass` were still too complex, as in 0.4.0.
So were three of `pg_get_viewdef`, which 0.4.0 answered. Both have been mended since, as `SqlPromisesTest.severalCatalogFunctions…` shows.

**Attempts that failed.** One flat subquery over `pg_class` took five calls by oid, but only one with a `regclass`, since that view's casts asked for guards. Leaving more joins
out of each copy changed nothing, since kept rows cannot be pruned.
