# Catalog queries with arrays that 0.4.0 answered were refused

**Found by** the tester of the tools' fixes (a model), after the fix in [catalog-changes-arrays.md](catalog-changes-arrays.md).

**How it showed.** `array_to_string(reloptions, ',', '*')` and `array_remove(reloptions::text[], 'a')` failed with 42883. A cast of an `array_agg` column to `int2[]` failed with 0A000,
as did two set-returning calls in one select list, if one unnests a real array.

**Cause.** That fix made these values real arrays, which lack some of what the catalog's text stand-ins have. It also gave three arguments to `_joined`, which takes two.

**Fix.** With a third argument, `array_to_string` reads the stand-in as a `text[]`. So it does for a vector of `pg_index` under its own name:
`array_to_string(indkey, ',')` gave `2 1` for `2,1`, in 0.4.0 too. An array of integers casts to any other, and fails with 22003 if an element does not fit.
`unnest(a)` keeps step with a `generate_subscripts(a, 1)` before it.

**Still open.**

- `unnest` of a real array is refused before another set-returning call, or after one over another array. The first call sets the number of rows, so sharing them would cut a longer array.
- The stand-ins shared them, and were cut. That was [mended later](first-catalog-array-cuts-the-others.md).
- `array_remove` of a real array is refused. The stand-ins' version replaces text, which is not right for every array.

**Tests.** In `ArrayRowsTest`: `theCatalogsArraysAreJoinedByElement`, `anArrayOfIntegersIsNarrowedIfItsElementsFit` and `elementsFollowTheSubscriptsOfTheirOwnArray`.
`someUsesOfArraysBesideTheCatalogAreRefused` is expected to fail.

**Cost.** None for queries that were answered.
