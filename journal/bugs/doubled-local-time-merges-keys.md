# A `timestamp` that the clocks show twice went into a `timestamptz` key

**Found by** the tester of the ways in (a model).

**How it showed.** In Europe/London, trades at 01:30 BST and at 01:30 GMT were sent as Python's naive datetimes. Both were acknowledged, and one was excluded. The same times as text were refused.

**Cause.** `ColumnCast` checked an assignment by casting back. That notices the gap in spring, but a doubled time always comes back.

**Fix.** For a key, that assignment goes through the exact reader of text, as a cast in the query already did.

**Cost.** Such keys are written as text and read again.

**Test.** `InsertCastTest.aKeyIsNeverStoredInPart`, seen failing.

**The same through functions.** Two testers (models) noted that `AT TIME ZONE`, `make_timestamptz` and `to_timestamp` with a format merged such keys too. They had been left as the query's own arithmetic. A map cannot call them, so this was only in SQL.
On the way to a key, `ExactKeys` now puts a twin from `ExactZones` in their place, which refuses the time. Nodes of 0.6.0 lack the twins, so that begins once the upgrade is finalized.
`InsertCastTest.aConversionOfZones…` failed before.

**Its cost.** 0.6.0's changelog named `AT TIME ZONE` as the way to convert on purpose. A job that does so into a key is now refused in that hour, also if its keys would stay apart, until it casts the result with digits. The twin looks up its zone for each row.
