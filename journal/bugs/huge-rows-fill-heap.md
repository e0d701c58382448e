# Rows of 8 MB filled the heap of a small node

**Found by** the tester of the backup and Kafka fixes (a model).

**How it showed.** On three nodes of `256m`, `winnow backup` of ten rows of 7.9 MB ended two nodes. `ORDER BY`, `GROUP BY`,
`count(DISTINCT)` and a window each ended one. On `200m`, so did the COPY of one such row.

**Cause.** Such a heap holds eight of these rows. Heap dumps and reading showed copies that nobody had reserved.

| Where | Fix |
|---|---|
| A shuffle fetched a whole block from every node at once, and the sender read each into memory. | Blocks travel in chunks of 256 KiB. The receiver reserves a block before it joins them. |
| Several threads of one shuffle each had a row in hand. | A shuffle has one thread for each 32 MB of the queries' share. |
| All holders sent their first pages at once, and the coordinator dropped them only after decoding. | A holder withholds a wide page unless the request has a permit. |
| A scan read a value from disk, and then waited for its reservation. Seven waited at once. | It reserves before it reads more than 1 MiB. |
| A merge read a run's next block while it still held the last. | It lets go first. |
| A backup kept five forms of one row. | It drops each when the next is made. |
| Spills, hash tables, freezing and scrubbing copy more than is reserved. | Before an array of over a 32nd of the heap they ask `HeapRoom` what is really free. A query waits, and is then refused. Freezing and scrubbing wait longer, and then [fail and try again](long-rows-end-a-crowded-node.md). |
| Choosing a packing made an object for every 8 bytes of a value. | That packing is not tried for values over 1 MiB. |

**A failed attempt.** With only the queries' copies checked, single statements passed. Thirteen at once over frozen rows still ended two
nodes, in the freezer and the scrubber. That led to the fourth row, and to the wait of those two.

**Test.** `FullHeapTest.theLargestRowsAreSortedAndBackedUpBySmallNodes`.

**Cost.** A wide first page is always read twice. Shuffles have fewer threads on small nodes: one up to about `590m`, eight at `2g`.
A block over 256 KiB is copied once more at each end. Fetches and pages have a new form within link version 5.

**Still open.** On `256m`, a statement that needs more than about four such values at once is refused with `53200`, mostly after 10 s:
`min` with `max` of them, a sort by them, and at times a `GROUP BY` of them. So are most of thirteen that run at once, and on `200m`
a backup. Raising the overdraft is no way out, since the heap itself is the limit. Operators would have to keep such values on disk.
`FullHeapTest.theLeastAndGreatest…` is expected to fail.
An aggregate without keys was tried without its reserve of half as much again for growth. It asked for 16 MB in place of 23, and was refused all the same.

`HeapRoom` is asked only where a dump or a search showed a large array. Answers to clients
do not ask, and rely on 12 MB that it keeps spare. Pages that go through a relay are not withheld. So this is no proof that a heap
cannot fill.
