# One long value in a repeating column made a small join take 20 s

**Found by** the clients tester (a model).

**How it showed.** 120,000 rows had one of two short texts, but for one of 50 kB. A join that showed the column took 19 s instead of 0.8 s.

**Cause.** Held rows were sized by the average entry of their dictionary. The side seemed to need gigabytes, so it spilled in each step of the scan.

**Fix.** `HeldVectors` and the join add up the entries that the rows have.

**Test.** `UnevenRowsTest`, seen failing. **Cost.** A pass over the codes of each batch that is held.
