# Every way in is counted

## The problem

Nodes run with `ExitOnOutOfMemoryError`, and only queries asked the heap's guard. A tester [ended small nodes](bugs/feeds-fill-the-heap.md) with POSTs in three ways, none of which took a fault.
Each reader had its own claims and prices, `Claim.resize` cut a claim down to its pool's size without a word, and nothing was paid for a table's width.

## The design

A reader of incoming rows has one `ReaderMemory`, and tells it three sizes: its state, its chunk and its row. That draws on three pools, since the kinds of memory must not wait alike.

| Memory | Why it has its own pool |
|---|---|
| Large buffers | They only add speed, so nobody waits for them. A stopped sender may keep them. |
| Columns, and rows up to 256 KiB | They are needed, and many fit at once. |
| Longer rows, and chunks of restores | One can exceed the pool tenfold on a small node, and then runs alone. |

While a reader has memory of the last kind, all its growth goes there, so no two readers wait for each other across pools. A restore's chunk used to come from the pool for commits, and its long row from the pool for statements.
A spooled INSERT takes those two in the other order.

`ReaderMemory` is an `Effort`, so each large array of any layer asks the heap first. It remembers such a refusal and raises it itself, since a decoder could take it for a fault of the message, and reject that.

## What was tried

| Option | Result |
|---|---|
| Readers ask the heap as queries and chores do, leaving a tenth spare | The long values of `CrowdedNodeTest` took 177 s. A reader with half a row and the scrubber each waited for the other, 10 s at a time. |
| Readers may use that tenth | 86 s. The waits were still there, with 71 MB live. |
| And no loop keeps its last batch | Kept: 21 s. A heap dump showed 26 MB in batches that only local variables held, while their readers waited for the next. `Batches.forEach` has no such variable. |
| A commit asks the heap for its whole claim | Three cases of `WidenedTableTest` were refused. The claim prices new columns' NULLs unpacked, at hundreds of megabytes that are never held together. It now asks only for what it reads from its spool. |
| One admission for the largest row, before a long row begins | Not built. A row's length is not known in advance, so every row over a megabyte would need 30 MB free, which a busy small node never has. |
| Keeping a long row's claim until its statement ends | Not built. One such row in a long COPY would keep all others waiting. The buffer shrinks instead. |

Jackson keeps the names that it has met, in a table that all parsers of a factory share and each copies. These are the times to parse a row of eight fields, best of 120 rounds, in one run each:

| Parser | ns a row |
|---|---|
| As before | 332 |
| With a table of its own, which can still grow | 386 |
| With no table | 478 |
| With no table, expecting the name that followed last time (kept) | 327 |

The parser of bytes fails without a table, so this is the parser of characters.

## What it costs

- Feeds into wide tables, and of long rows, take turns. At `256m` about 90 POSTs of JSON into 100 columns are read at once, and three into 1,500.
- A sender that stops can therefore make such feeds wait. It loses its statement after 5 s if they are stuck. Several that stop one after another cost 5 s each, and one that trickles keeps its memory.
- JSON whose fields change their order from row to row is parsed as in the table's third line.
- The new pool is 3% of the heap. It replaces memory that was not counted at all.

Ordinary rows of six columns are read as fast as before. These are three runs each, in turn, and the later build has other changes too. The machine was busy with other work, so the last two lines prove little either way.

| | Before | After |
|---|---|---|
| The reader of JSON alone, ns a row, best of 150 rounds | 812, 846, 820 | 823, 809, 823 |
| The reader of COPY alone | 101, 101, 102 | 101, 100, 102 |
| A POST of 50,000 rows to a node of `2g`, median ms | 68, 62, 71 | 63, 91, 90 |
| A COPY of as many | 19, 23, 22 | 20, 22, 27 |

The first form of this design let [steady streams hold up others](bugs/steady-streams-hold-up-others.md).

It is a net, and no proof: prices are estimates, and a library can allocate between two checks.
