# Open: an array parameter is described as text

**Found by** the clients tester (a model).

**How it showed.** asyncpg refuses a list for `= ANY ($1::bigint[])`, since it encodes by the type that the server describes.

**Cause.** The description says `text`: the test confirms that. `ComparisonBinder.anyOfText` strips the cast and binds the bare parameter.

**No fix was tried.** It must also answer asyncpg's [look-up of the array type](catalog-arrays-refused.md).

**Test.** `ArrayParameterTest`, as a known bug. It asks for the description through JDBC.
