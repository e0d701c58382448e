# Parallel loads of wide rows waited for each other's memory

**Found by** the tester who checks a record of requests (a model).

**How it showed.** Sixteen COPYs with rows of 7.8 MB stood still for 30 s on one idle node of `2g`. Six then failed with `53200`. So did three of eight with rows of 600 kB at `256m`. 0.6.0 has it too.

**Cause.** A reader doubles its buffer until the row fits, and kept its claim on the pool while it waited for more. Once half-grown readers shared the pool, only their time-outs freed any. Rows of JSON, the body of `POST /query` and the chunks of a restore grow their claims in the same way.

**Fix.** In `MemoryPool`, for all of them: one claim at a time that already holds memory may overdraw the pool. Nothing else grows until releases have paid that back. Any release counts, so a client that overdrew and then stalls holds its own claim and no turn.

**Not taken.** Claiming a row's maximum at once, or a lock for the one reader that may grow: a client that stalled in a row of 200 kB would then keep the others waiting. Spooling the half-read row does not work for JSON, whose parser holds it.

**Test.** `MemoryPoolTest`.

**Cost.** A pool can be overdrawn by one claim, so by its own size at most: 2.25% of the heap for long rows, as much for restores, and 3% for the text of queries. A COPY still keeps its grown buffer until it ends, so loads that are long or stalled can make another wait 30 s and fail, as before.
