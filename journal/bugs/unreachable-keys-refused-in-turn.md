# Readers of unreachable keys were refused one after another

**Found by** a tester (a model), with four of seven nodes killed and three copies of each key shard.

**How it showed.** The last of 100 queries with `id IN (...)` was refused after 31 s, where 0.5.0 took 6 s.

**Cause.** Each took a quick turn before it asked the key shards, and counted as at work for 2 s while it waited for one that was down.

**Fix.** Up to 256 keys are found before the turn, as a look-up's one key is. Their rows are still read in a turn.

**Test.** `UnreachableKeysTest`.

**Cost.** Such a query asks the shards twice if it then has to wait. Longer lists are still refused in turn, since they hold memory while they try.

**Scans and shuffles** of rows whose holders were all down had the same fault: each waited 4 s in its turn, and most of 250 met a timeout of 15 s.
A node now remembers for 2 s the holders for which it refused a read. While they stay out of reach, later reads try them once, look whether the rows have moved, and are refused.
The test is `UnreachableRowsTest`. The cost is that such a read no longer waits for a holder that is just coming back.
