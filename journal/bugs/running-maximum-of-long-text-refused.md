# A running maximum of text was refused if one value was long

**Found by** the answers tester (a model).

**How it showed.** `max(note) OVER (ORDER BY id)` gave `53200` on an idle node of `2g`, for 20,000 short rows and one of 256 kB. So did a running `string_agg`.

**Cause.** A page is sized by its input rows, and all its values were made at once.

**Fix.** Aggregates that yield text are computed for a slice of the page, which is halved until it fits.

**Test.** `DemandingQueriesTest`, seen failing. **Cost.** None for a page that fits. Each slice of another reads the pages at its frames' ends again.
