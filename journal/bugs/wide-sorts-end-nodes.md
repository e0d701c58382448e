# Three sorted reads of a wide table ended all nodes

**Found by** a tester of clients and small heaps (a model).

**How it showed.** Three `SELECT * ... ORDER BY` at once, over 1,500 integer columns and 6,000 frozen rows, ended three nodes of `256m` within 3 s.

**Cause.** A scan cuts a batch of wide rows to 1 MB. But the arrays that its thread reuses each had room for 4,096 rows, and nobody reserved them: 49 MB for each thread.

**Fix.** An array is as long as the longest batch has needed.

**Test.** `SupplyTest`.
