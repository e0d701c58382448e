# Reading: exactly once, and what to cache

## Pages instead of streams

The problem: a holder may die in the middle of an export, a hedge may race the scan it replaces, and neither may repeat
or drop a row. The obvious design is a stream for each holder, with a cursor to resume from. It needs state on the holder
(which a stalled reader pins, and a cancel has to find), an order of rows that parallel workers must keep, and a
separate rule for partial aggregates, which cannot be resumed in the middle.

Chosen instead: the holder is stateless. A request names pieces of extents; the answer is one page that says exactly which
rows it accounts for, however the workers happened to divide them. `Tiling` takes a page whole if all its rows are still
missing, and otherwise drops it whole. Rows, partial aggregates, top-N and relayed pages all go through that one check.
Backpressure is not asking for the next page, and a turn ends by itself, so the cancel message that was added later may be lost. The price is a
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

That was wrong as first built. The choice ran over the extents of one read, and a cached query reads only the newer ones, so
it started from other loads and chose other holders. A segment could so be read through all three page caches. `Homes` now
chooses over all of a table's segments, once for each version of the list. Listing 40,000 segments for a read takes 0.9 ms
against 2.6 ms (`simulate scale`, the best of several, so with homes known).

Requests still name every segment: about 67 for each of 600 holders. Naming holder sets instead was not built, since exactly-once
tiling is by extent, and the list is small beside the holders' work. A coordinator that learns each segment's times, to leave nodes
out of a one-day report, was not built either: every writer's open extent has to be asked anyway. What was built:

- A holder keeps up to 8 ranges around its winners' values (`Reach`). Resends from all of history had kept every later segment
  in every day's report, each for a read of its outliers.
- The second scan of top groups asks only about extents in which the first found a row.
- Small extents share a few nodes. At 25 nodes of 256 MB on 8 cores, with 15,000 rows a second and a third of the readers, scan threads
  took 0.4 of 6.85 cores and links 2.15, so most of the cost there is messages, not fragments. The old code was not profiled that way.
- Probes are shared and back off, and only a holder that lags the read's others is hedged. Twenty cold nodes on 8 cores had each
  sent 1,500 to 4,400 probes in 30 s, and missed probes ran scans twice.
- A relay gave up on all its holders after 600 ms. With 120 cold nodes all were that slow, a small aggregate took up to 25 s, and
  links rose to 204 a node. The suspects were that limit, groups that changed with every read, and the queue for page memory. A relay now
  cuts off only stragglers, groups follow node ids, and an aggregate of few rows passes the queue. None of the three was tested alone.

## Workers must repay their set-up

A scan used to add a worker whenever a thread was idle. Each worker interns each dictionary that it meets, and makes groups
or a 2 MB sketch that then have to be merged, and scan threads made 75% of a node's garbage. A worker is now added for every
65,536 rows that the summaries leave (262,144 for groups, 524,288 for a sketch), or every 4 ms of work done.

## Winners only for the losers that are read

`SELECT ..., _differs FROM excluded.t ORDER BY _seq DESC LIMIT 20` took 6 s on few cores, because every loser's winner was
fetched before the sort. The sort now goes below the fetch, with the limit too unless the filter needs winners. The fetch starts
with 256 losers and grows to 131,072, so that winners share the blocks that are read for them.

## Where the scan's time went

Five nodes on one shared machine, `venue` keys, cache off, CPU of all nodes for one query. The machine's speed drifted between rows.

| Step | Rows, cores | R1 ms | R1 CPU | `raw.trades` CPU | R2 CPU | R5 CPU |
|---|---|---|---|---|---|---|
| first version | 40 M, 12 | 28 | 242 | 228 | 322 | 137 |
| arrays reused; ranges tested while packed | 30 M, 9 | 24 | 137 | 120 | 174 | 107 |
| 512-bit unpacking | 30 M, 9 | 16 | 88 | 64 | 154 | 69 |
| losers dropped by moving rows | 30 M, 9 | 13 | 75 | 80 | 181 | 70 |

Exclusion first decoded the runs between losers. That looked free beside a scalar loop, but once unpacking was fast, 20 short
runs a block cost 38%. An aggregate does not care about order, so the block is now decoded whole and its last rows are moved
into the losers' places. The cost is then lost in the noise. Other reads keep their order, and the runs.

A look-up first went through the whole machinery: a plan on the wire, a turn, and four hops between threads. Its profile was flat,
with the codec first. `RowFetch` sends five numbers, or reads the local copy on the connection's own thread, and falls back to a
full read on any trouble. With 300 connections and the client on the same 9 cores, one cold run gave 6,300 look-ups a second
before (with the profiler on) and 13,500 after; warm, 30,500.

`ORDER BY amount DESC LIMIT 10` decoded all nine columns of all rows (371 ms for 40 M rows on 12 cores). Testing the sort key
against the best so far brought it to 135 ms on 9 cores, and reusing its arrays to 49 ms for 30 M rows.

A turn first ended 250 ms after its request arrived. Under overload that would be spent queueing, and each turn would pay its
fixed costs for one morsel. It now ends by work done. This was found by reading, not by a measurement.

## At 100 million rows

`winnow bench reports --repeats 10` shortly after 5274086: `venue` keys loaded unpaced, 5 nodes of 2 GB and the
client on 9 cores of a shared machine, one run, every answer checked. Median and worst milliseconds. The target is the lower of
half ClickHouse's best FINAL and its time with no dedup, as measured earlier on 16 cores with `random` keys, so this is not side by side.

| Report | No cache | `raw.trades` | Repeated, cached | Target |
|---|---|---|---|---|
| R1 | 24.1, 48.1 | 23.0, 32.1 | 5.3, 11.3 | 52 |
| R2 | 37.0, 88.0 | 44.0, 70.2 | 5.2, 23.2 | 39 |
| R3 | 76.2, 272.9 | 104.2, 198.8 | 1.7, 5.8 | 90 |
| R4 | 2.3, 20.0 | 30.4, 54.8 (a scan) | 2.3, 4.1 | 2 |
| R5 | 34.6, 57.9 | 33.6, 58.1 | 1.8, 5.4 | 140 |

After a restart and with little warming, a second run gave 22, 28, 171 and 20 ms for R1, R2, R3 and R5, so R3 meets its target only
sometimes. 3,000 connections made 47,300 look-ups a second on those 9 cores.

Under 250,000 rows a second with 100 active readers, again on 9 cores with the feeds, R4 took 9.9 ms at the median and 77 ms at p99,
and R3 1,157 ms at p99. Both miss. The rate of 1.5 million, and the cache at 400 million rows, were not measured here.

Other shapes on that table, from few runs each:

| Query | ms | What limits it |
|---|---|---|
| `count(*)` | 8 | |
| one day by `business_time::date` | 12 | |
| `raw.trades` by key | 30 | a scan of packed words |
| ten largest amounts, all columns | 55 | |
| `quantity < 5000 AND side = 'BUY'` | 77 | |
| `count(DISTINCT account)` | 240 | |
| join to 200 rows, grouped | 283 | |
| `trade_id LIKE 'prefix%'` | 491 | every key is decoded |
| sum by account, 50,000 groups | 508 | each worker interns each segment's dictionary |
| `_differs` of 500,000 losers | 2,714 | a block of every column for each winner |
