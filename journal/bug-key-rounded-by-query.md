# Keys that differed as sent were merged on their way through a query

- **Found by** the SQL clients tester (a model).
- **How it showed.** Two times that differ in nanoseconds went into a `timestamptz` key as `CAST('...' AS timestamptz)`, or as the
  parameter of `INSERT ... SELECT $1`. Both were accepted and the second was excluded. So were two offsets for a `timestamp` key.
- **Cause.** Only the plain cells of VALUES had exact readers. A query read its parameters, literals and casts leniently, and the
  check at the column then saw a value of the right type.
- **Fix.** `ValueRows` takes `CAST(x AS t)` as `x::t`. A query that fills a key with a time is planned with those outputs named, and
  `ExactKeys` follows them down the plan to their parameters and casts from text, which are then read exactly. A `timestamp` literal
  with an offset or nanoseconds keeps its text in the plan for this. `CREATE TABLE AS` does the same.
- **Left as it was.** Values that reach no key, and keys that the query computes: by `date_trunc`, a cast with digits or to `date`,
  `to_timestamp`, `array_agg` or other functions, and a time that the query itself turns into text.
- **Test.** `InsertCastTest.aTimeIsReadExactlyOnItsWayThroughAQueryIntoAKey` and the two after it.
- **Cost.** Such a query is planned twice, behind the cache. Statements that relied on the rounding now fail with `22000`.
