# Reading: exactly once, and what to cache

## Pages instead of streams

The problem: a holder may die in the middle of an export, a hedge may race the scan it replaces, and neither may repeat
or drop a row. The obvious design is a stream for each holder, with a cursor to resume from. It needs state on the holder
(which a stalled reader pins, and a cancel has to find), an order of rows that parallel workers must keep, and a
separate rule for partial aggregates, which cannot be resumed in the middle.

Chosen instead: the holder is stateless. A request names pieces of extents; the answer is one page that says exactly which
rows it accounts for, however the workers happened to divide them. `Tiling` takes a page whole if all its rows are still
missing, and otherwise drops it whole. Rows, partial aggregates, top-N and relayed pages all go through that one check.
Backpressure is not asking for the next page, and there is no cancel message, since a turn ends by itself. The price is a
round trip for each page, and partial groups that repeat between the pages of a large aggregate. The stream design was not built.

One bug came of it. A join to an empty side never pulls its scan, so the page covered nothing, and the coordinator asked
again for ever. The first cluster test found it as a hang. Rows that an operator declines to pull now count as covered, and
a page that covers nothing counts as a failure of its holder.

## The cache is on the coordinator, by watermark

The plan was to cache each segment's partial aggregate on its holders. That forces an aggregate for each segment rather
than each worker, still costs a merge of as many states as there are segments, and does nothing for the tail. But the rows
below any watermark are as final as a segment. So the coordinator keeps one merged state for each query with the watermark it
reaches, and a repeat reads only from there on. It is never stale, and it removes the fan-out too. The price is that each
coordinator has to warm its own. Two versions are kept, since a query that took its watermark a moment earlier cannot use
a newer one, and would otherwise scan everything. The design by segment was not built.

## Placement is by extent

Planning for each holder set would put a whole set's segments on one node, and a day's segments are few. Each extent goes
instead to its least loaded holder, in id order, so every coordinator chooses alike and each segment is read from one page cache.
