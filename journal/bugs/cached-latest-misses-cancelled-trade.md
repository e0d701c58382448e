# A cached sum of the latest rows missed a trade that was cancelled later

**Found by** the positions and record testers (models).

**How it showed.** A sum of `latest.*` was asked for, a trade came and was cancelled, and the sum was asked for again. After that, a read at the watermark
in between gave 100 for 150, under `winnow.as_of` or in a block. Top groups did the same.

**Cause.** A result that was equal at two watermarks was taken to hold at all between them. That is true only of rows that never leave.

**Fix.** `AggregateCache` declares for each mode of scan how its rows change, and keeps nothing of a mode where that is unknown. Between the ends of a result of `latest`,
a read starts from the earlier end, and checks it like any older result. This is decided on reading, so it also covers what a node of 0.6.0 shares.

**The same mistake elsewhere.** Three lists named the functions that the cache, materialized views and shared runs must avoid, so a new function was kept by default.
Now a function declares its `Stability` where it is defined.

**Test.** `PastAnswersTest` and the seeded `HistoriesTest`, both seen failing.

**Cost.** Such a read in between asks the key shards and scans the rows since the earlier end. Live reads do what they did.
