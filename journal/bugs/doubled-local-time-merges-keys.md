# A `timestamp` that the clocks show twice went into a `timestamptz` key

**Found by** the tester of the ways in (a model).

**How it showed.** In Europe/London, trades at 01:30 BST and at 01:30 GMT were sent as Python's naive datetimes. Both were acknowledged, and one was excluded. The same times as text were refused.

**Cause.** `ColumnCast` checked an assignment by casting back. That notices the gap in spring, but a doubled time always comes back.

**Fix.** For a key, that assignment goes through the exact reader of text, as a cast in the query already did.

**Not changed.** `AT TIME ZONE` and `make_timestamptz` are the query's own arithmetic, and choose as PostgreSQL does.

**Test.** `InsertCastTest.aKeyIsNeverStoredInPart`, seen failing. **Cost.** Such keys are written as text and read again.
