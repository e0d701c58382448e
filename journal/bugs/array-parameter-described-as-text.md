# An array parameter was described as text

**Found by** the clients tester (a model).

**How it showed.** asyncpg refused a list for `= ANY ($1::bigint[])`, since it encodes by the type that the server describes.

**Cause.** A query reads an undeclared array from its text, and the description said `text`. Behind that, asyncpg's [look-up of an array type](catalog-arrays-refused.md) was refused.

**Fix.** The binder notes as which array it reads such a parameter, and the description names that type. A binary array becomes text at the door, as a declared one does, so no plan changes.
asyncpg's two look-up queries are known by their text, and restated in `AsyncpgQuery`.

**Test.** `ArrayParameterTest`, through JDBC. asyncpg 0.27 was run once with integers and text, and 0.31 with lists of 15 types. No test in the build runs asyncpg.

**Cost.** A program that gave asyncpg a string such as `'{1,3}'` must now give a list, as with PostgreSQL. A version of asyncpg that words its look-up otherwise needs a change here.
In `INSERT ... VALUES`, and without a cast outside `ANY` and `ALL`, a parameter is still described as text.
