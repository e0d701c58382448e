# A leader whose disk filled could end

**Found by** the full check, in `CommandsUnderFaultsTest`, once. No release had it.

**How it showed.** The leader logged a broken invariant 100 ms after its disk was full, and ended. The test then waited for it, and had no limit of its own before each case.

**Cause.** Since it [repeats no decree that awaits its commit](../slow-leaders.md#a-slow-leader-repeated-its-marks), each beat asks for the log's end. Ratis closes its log when a write fails, and then throws at that question. The node still leads for a moment.

**Fix.** The beat, and the look at a held-up entry, accept a closed log. A voter's own status still asks without that guard, since a made-up end could be unsafe. No failure was seen there.

**Test.** `SlowDiskTest.aClosedLog…` checks the guard, and not the race.
