# Hundreds of views on a small node kept failing, and raised no alarm

**Found by** a tester (a model). With 500 views on `256m` and 1,000 rows a second, most had `53200` at 14 of 17 looks. Answers stayed right.

**Cause.** Each run takes 1 kB of a memory that holds 979, and a view needs three to take a step and merge it. Also, the rows of the first runs took the room of the others' indexes, and steps outran merges.
The alarm needed a minute without one success.

**Fix.** That memory grows by 3 kB for each slice, to three times its share at most. Rows stay in it only if they leave room for two more runs of each slice. Where it is crowded, a slice that has more than its share merges up to 32,768 groups at once, and takes no step meanwhile.
The alarm goes by how much longer a view has lately failed than succeeded.

**A wrong guess.** All that but the growth changed little: 11 of 16 looks. The index of a run counts as 512 bytes, but the pool rounds it up to 1 kB, which is nearer the truth.

**Tests.** `RunStackTest.aSmallMemoryHoldsTheRunsOfManyStacks` and `FailingTest`. With 500 and with 900 views, none failed at any of 16 looks, and with 500 also beside four readers.

**Cost.** Up to 3% more of the heap with that many views, and more small files and merges there.
