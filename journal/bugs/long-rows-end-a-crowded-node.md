# Rows of 8 MB beside readers ended a small node

**Found** by a tester (a model) of clients.

**How it showed.** Three nodes of `256m` had 200 views, three readers, and two feeds in which one row in five had 8 MB. A node ended with `OutOfMemoryError` in about a minute.

**Cause and fix.** Heap dumps showed four.

| Cause | Fix |
|---|---|
| The check of a new segment held such a value four or five times. Its array was doubled while the heap was asked for half of that, and packed values were unpacked twice before they reached their column. | Past 2 MB an array grows by half at most, or to what is needed and a sixteenth, and the heap is asked for the real size. Packed values are unpacked in place. |
| A `Chore` that had found no room in 15 s allocated all the same. | It fails with a `Shortage`, which marks no file as damaged. Freezing, scrubbing and repair try again. |
| A link took a frame, a copy of it and the decoded batch without asking: 24 MB, where 9.6 are kept spare. | A frame on the heap is decoded where it lies. `FrameReader` asks the heap before a large frame's first and last bytes, waits up to half a second, and then drops the body. The call fails as unavailable. |
| A holder that lent a log's block to a repair, one that made a log from a segment, and any thread that encoded a batch for a link, did not ask either. | Every read of stored rows and every frame now asks. A thread that is at no query or chore does so as `Chore.briefly`, and fails as unavailable after 0.3 s. |

With only the first two mended, the script still ended a node after 72 s, in `Wire.getBytes`. With three, rows that do not compress ended one in `LogCursor.copy`, and then one in `Thaw`. That led to the rule for all reads.

**Not chosen.** A spare of two rows would take a tenth of the heap from every query. If a waiting chore's need counted against queries, one that holds a row and needs another would be refused where it could have finished and let go. A longer wait of a link would make its peer suspect a live node.

**Cost.** On a node whose heap is 85% full, a call with a frame of over a 64th of the heap fails, and its connection stands still for half a second. An extent stays unfrozen for as long as there is no room for about three copies of its longest row.

**Tests.** `HugeRowsTest`, and the two tests of the heap in `FrameReaderTest`.
