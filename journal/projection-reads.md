# A query finds a projection by what it computes, and races its keepers

In 0.7.0 a materialized view answered only a query with exactly its keys. Of the benchmark's four aggregates that was one: R5 has `account = ?` and no `GROUP BY`,
and R2 and R3 have a range of time where a view has a day. A reader also had to move to its keeper's watermark, which a query that shows `watermark()` cannot, so it scanned the gap.
The second keeper was asked only after 2 s.

All times here are from four cores of a busy machine, in one run each. Nothing in this entry was timed on an idle one.

## The match

One rule decides: **each condition and key of the query must be a function of the stored keys**, apart from the projection's own conditions, which the query must have too.
A roll-up, `=`, `IN`, `LIKE` on a key, `FILTER` on a key, `min` of a key and the inner grouping of `count(DISTINCT key)` all follow from that. Calls are compared by their parts, so `avg` finds a sum and a count.

| Option | Outcome |
|---|---|
| Match before binding, as 0.7.0 did, and cache the result with the plan | Not built. `side = $1` would not find `side = 'BUY'`, and a range can be cut only once its ends are known. |
| **Match bound plans, each time** | Binding is the normal form, for the projection's expressions too. It turns `t::date = x` into a range, which was the reason to look earlier, but ranges now match. |

Against four projections, a match takes 10 µs for R1 and R5, and 19 µs for R2 and R3. That includes a test of the columns, which drops most projections first.
It was added after a profile of R5 among six projections, with the JVMs still compiling, had shown a tenth of the nodes' samples in the match. It was not timed alone.

### Ranges of time

A range is its whole buckets, and a scan of each end that cuts through one. The ends are ordinary aggregates in a union, so they are pruned, shuffled and run again in a recursion as any other.
As finished inputs they would have been empty in a recursion's second step.

Where a bucket starts is not worked out a second time. The key's own expression is evaluated just before and at an end, and bisected if the two agree. That is right if the key never falls as time goes on, and the first guess was that none does. Some do:

| Zone | What happens |
|---|---|
| St John's, until 2011 | The clocks went back from 00:01 to 23:01, so `t::date` falls for an hour. |
| Any with summer time | `date_trunc('minute', t AT TIME ZONE z)` repeats an hour. |
| Lord Howe, and the end of local mean time in many | The clocks change by a part of an hour, so an hour's start need not lie in that hour's bucket. |

No list of zones is kept. An end counts only if the key does not fall at any change of the clocks within two days of it. A day is made of hours only if each change within the query's range lands on a whole hour. Otherwise the query scans.

### Errors

A keeper that fails, for any reason, only sends the query to the scan. So a projection adds no error, not even from a call that the query does not ask for.
It could still hide one: `6 / lot = 2 AND lot <> 0` fails in a scan, which tests in that order, and would pass against a projection that has `lot <> 0` as its condition.
So a term that can fail must have been computed for all rows that the terms after it reject, or there is no match.

### Which one, and whether

Only keepers know sizes. So the choice goes by the shortest ends to scan, then by a look-up of the leading key, and then by the fewest keys. If one refuses, the next is tried.
A keeper's first answer tells the number of pages. A roll-up of over 262,144 stored rows is then given up if they are over a quarter of the rows to scan. That factor is a guess.
Two projections with as many keys may differ widely in size, and the choice does not see that.

## The read

All wanted slices are opened at once, at the query's watermark. If one has no keeper, the query scans: the table is not divided by slices, so one costs as much as all.
Once rows have been given out, a slice moves to another keeper after its last page, or the rest is computed from the table.

| Choice | Why |
|---|---|
| The second keeper is asked after 0.15 to 0.8 s, four times a look-up's wait, and from the budget for retries | A look-up's wait lets one request in ten go to a second copy. That would have all three keepers step at the readers' pace. |
| A keeper that lost a race is asked last, until 5 s after it has answered | Else each report waits for a paused keeper until the ledger marks it down. |
| Up to 8 pages and 480 kB come with the first answer | One page and 128 kB was the limit, which a day's 8,000 symbols pass. They took a further round trip, and a turn. |
| A reader gets that room only while half of the pool is free, and else 16 kB | At 480 kB each, 85 readers of a paused keeper would shut out all others on a node of 2 GB. |
| No turn until pages are fetched | A turn that is held while a step runs only keeps others waiting. |

So a point report is one call and one answer. The reader's thread sends it, and the link's thread wakes the reader.

On five nodes, with 10,000 rows a second and about 110 further R5 a second through the other four, the slowest report took:

| The first keeper, which was not the leader | In that second | In the next seven |
|---|---|---|
| Paused, while the JVMs were still compiling | 836 ms | 93 ms |
| Paused later | 164 ms | 22 ms |
| Killed | 48 ms | 23 ms |

Before the fault it took 30 to 50 ms. This was not repeated at the benchmark's peak. If the keeper is also the leader, the election adds to it.

## Scans that starve their own replacement

On a cold cluster with 10,000 segments, all four shapes were learnt within 7 s. But making them took 45, 60, 77 and 107 s, beside about 40 scans of the same rows.

Readers could wait for the projection, but that would tie them to a build that may take minutes or fail. So they **give way**: while keepers say that they are making a matching projection, its large scans share one turn on each node.
A read that is known to be quick, such as that of the rows since a cached result, goes on as before.
A scan that is under way when one is learnt takes that turn or queues for it. Once the projection has answered anybody on the node, the queue empties and the running scan starts over, once at most.

Three of the four were then made in about 40 s, and R3's was not after 50. That run still had the cache of aggregates, and the earlier one did not. Its reports were all late, so this alone does not cure a cold start.
The cost is that a scan of a second can wait behind one of a minute, for as long as a build lasts. A build that has failed holds nobody back.
Since this made quick scans queue too, [only slow ones give way now](projections.md#turning-it-on).

## Where it meets the rest

| With | What happens |
|---|---|
| Amendments | A projection of `latest` answers only queries of `latest`, and one of winners only those. Its further keys, for `min`, `max` and spellings, are rolled up like any other. |
| Expiry | The keeper's runs must start at the floor of the reader's watermark, or it refuses. Where that floor is forgotten, only the table is asked, and gives the error. Scanned ends have the same floor. |
| Closing | Nothing: no row changes. |
| Swaps | The match goes by the table's id, so the copy has no projection until one is declared or learnt. The past reads the table that had the name. |
| Changed columns | Expressions name columns by their places, so a rename or a new column changes no match. |
| The past, and blocks | The same read at that watermark. If the keepers lack it, the query scans. |
| Rights | They are checked for the query as written, before any match. A projection gives only what the scan would. `EXPLAIN` names a view only to a role that may see it. |
| Backup and restore | The reading side stores nothing. Queries scan until the keepers have made the groups anew. |
| A full disk | A keeper that cannot answer refuses, and the next is asked, or the table. |
| A wrong clock | It decides only when a second keeper is asked. `now()` is a constant by the time of the match. |
| A half upgraded cluster | Below level 3 nothing matches, and views are scanned. A call from 0.7.0 is refused, so it scans too. |

`ProjectionMatchTest` compares each kind of match with the scan, also in seven zones with odd changes. `HistoriesTest` compares them, and learnt projections, with its model at every watermark.
Its history now has a swap. `KeeperRaceTest` pauses and kills keepers under a report and a cursor.
