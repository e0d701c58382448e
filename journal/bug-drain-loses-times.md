# A drain lost the pages of old times

**Found by** the operator's tools tester and the history tester (both models), each on its own, in 0.4.0.

**How it showed.** A single node was moved to a new machine by a join and `DRAIN NODE`. Afterwards `as_of`, `arrival_time` and every `winnow backup` failed for good,
with "no node answers with page 0 of the times". There was no fault and no alarm.

**Cause.** Only voters keep those pages, and a new voter fetches them in the background. A drain waited for the node's vote, rows and key ranges, and not for them.

**Fix.** Before the leader retires a drained member, F + 1 voters must say that they have looked for every page, and that the member has none which they lack.
So a cluster that has lost pages already can still be drained. `settled` and `may_lose` also wait for each voter's first look.

**Test.** `DrainedTimesTest`. Its first form had three pages and passed without the fix, since the fetch won the race. Now the new voter cannot write the page for a while.

**Cost.** A drain takes as long as that fetch, and waits for a leaving node that is down and may have a page that voters lack. `RETIRE NODE` does not wait.

**Open.** Pages that are gone cannot be made again, and a backup does not go on without them. `winnow export` works.
