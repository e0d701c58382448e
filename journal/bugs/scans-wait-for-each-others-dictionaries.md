# A grouping that was short of memory waited 10 s and was refused

**Found by** the full check, in `LongKeysOracleTest`. No release had it.

**How it showed.** `count(DISTINCT)` of long texts got `53200` in 5 of 171 tries, where the queries had 19 MB. On e87d3d56 it got none in 153.

**Cause.** Four threads of one scan each load a dictionary of 5 MB. Each reserves at every step of its array's growth, and holds the step before while it waits. [The fix for rows of 8 MB](long-rows-end-a-crowded-node.md) made those steps smaller.
A thread dump showed all four waiting at a step, each with a part of what it needed.

**Fix.** Only huge values grow by the smaller steps. It then failed in none of 423 tries.

**What is left.** Threads still hold one step while they wait for the next, so other sizes may meet the same wait. A dictionary could reserve its whole size first.

**Tests.** `ColumnGrowthTest`, and the test above.
