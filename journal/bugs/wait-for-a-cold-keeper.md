# A read of the past waited for a keeper that had just started

**Found by** the promise checker, as killed nodes returned to busy cores. Reads took 4 to 9 s. [The waits of a failover](../failover-waits.md) has the trace.

**Cause.** The keepers that had stayed up no longer had the reader's watermark, and refused. A race ended only once no keeper was left to answer, and a new process takes seconds even to refuse.

**Fix.** If only keepers that came back within the last minute are left, and one that stayed up has refused for another reason than being behind, the reader scans. It first waits for 1 s and the time of four scans, since on a large table the wait costs less.
The same rule for any late keeper was not built: the readers in a full keeper's queue would all turn to scans.

**Test.** `ReturningKeepersTest`, with stand-ins for the keepers. In one run of the checker on five nodes and four cores, at 5,000 rows a second, the longest read in four returns of killed nodes took 2.4 s. That load is lighter than the one that showed the bug, and the old code was not run beside it.

**Cost.** A reader may scan where a cold keeper would have answered a little later.
