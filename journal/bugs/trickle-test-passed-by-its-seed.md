# A test of small statements passed only by its seed

**Found by** the full check, after [two copies came to decide a verdict](one-key-shard-decides-alone.md).

**How it showed.** `SmallStatementsTest.aTrickleFromManyFeedsSharesFewRounds` measured a mean answer of 10.54 simulated ms, against a limit of 10.

**A wrong guess.** That the wait for a second copy had slowed the answers. Over seeds 1 to 40, 0.6.0 has a mean of 10.57 ms (7.6 to 13.6), and the mended code 10.68 (7.8 to 13.3). Each mean is uncertain by 0.2 ms.

**Cause.** Seed 1 happened to give 9.50 ms in 0.6.0, which itself misses the limit with most seeds. Any further message draws other random numbers.

**Fix.** The test takes the mean of those 40 seeds. Its limit of 11.1 ms is 5% above 0.6.0's figure, as the old one was. The limits on rounds and on answers a second now hold for every seed.

**Cost.** The test takes about 20 s longer.

The test is now `aTrickleFromManyFeedsSharesRounds`, with [the limits that waiting for verdicts allows](overload-delays-readable-rows.md).
