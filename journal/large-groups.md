# A window partition or a percentile's group of any size

## The problem

`sum(total) OVER (ORDER BY id)` over 10 million rows failed on nodes of 2 GB: "a window's partition needs 257 MB". Every
window but the ranks held its partition whole, and `percentile_*` and `mode` held their group.

## Windows

1. **A streaming case for each common frame** (running, sliding, `lag`), beside the old code. Least work, but each other
   frame would still fail, and two implementations would have to agree. Not built.
2. **One implementation over pages.** Built, in place of the old one. Sorted rows are kept in pages of about 4,096, which
   go to disk when memory runs out, and rows are numbered across pages. Small partitions are the case of one page.

A frame's ends only move forward, so a few cached pages serve `lag`, `nth_value` and `RANGE` offsets. For an aggregate, the
frames that start in one page and end in one page are added up from those two pages in memory. The pages between come
from a tree with one partial state for each page. So a frame of a billion rows costs two page reads, and nothing
is ever subtracted, which would not work for `min` or for floats. `EXCLUDE` came almost free, as up to three pieces of frame.

The window no longer sorts for itself. Its sort is an ordinary operator, so without `PARTITION BY` it is shuffled by range and only the
functions run on the coordinator. That one thread is now the limit: 570 of the running total's 851 ms.

`sum(x) OVER (PARTITION BY k)` needs no order at all. Over a plain scan with up to 65,536 partial groups it is run as
a join of the rows with their groups, so that no row moves.

## Percentiles and modes

Teaching the accumulator to spill would have left one node with all of a group's rows. Instead they are rewritten, as
`count(DISTINCT)` is: count each value, run a window over the counts, and pick. Each step already spills and shuffles, and repeated
values shrink first. The median of 10 million amounts by 20 regions takes 322 to 382 ms on 3 nodes and 8 shared cores. The
price is another scan when other aggregates stand beside it. The old way was not timed.

Reading that rewrite showed an older fault. `count(DISTINCT x)` beside `count(*)` read its input twice, so over
`WHERE random() < 0.5` or a `LIMIT` the two could count different rows. Such an input is now computed once.

## Lists

`string_agg` kept every value, separator and sort key, and sorted each group at the end. A text of 7 MB made of a million ids
failed in a pool of 70 MB. Now `ORDER BY` in a call becomes a sort below the aggregate, which spills, and a group holds only its text so far.
The value itself must still fit, about four times over. Calls with different orders each read the input again.
