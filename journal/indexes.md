# An index is a projection of where each value lies

A look-up by an order id, or one sender's latest rows, asked every segment on every node. Zone maps prune neither: ids are scattered, and a busy sender is in every segment.

| Option | Outcome |
|---|---|
| A Bloom filter for each segment | Holders skip sooner, but all are still asked. |
| A second key index | It has one row for a key, and every write waits for it. |
| A copy of the rows, ordered by the column | One node answers, but it doubles the disk, and needs its own exclusions, expiry and repair. |
| A projection by value and range of `_seq` | Needs no hidden column. But 200 feeds have 200 extents open, so a range of numbers names them all. |
| **A projection by value and extent,** with the first and last offset | Chosen. Slices, keepers, steps, the past, expiry and failover are those of any projection. |

It only narrows a scan, which still applies exclusions, supersessions and the whole filter. So a group too many costs time, and only a missing one could change an answer.
Runs tile the reader's interval or the read is refused, as for any projection.

## The latest rows

Each group also has the count, least and greatest of each further column. The first idea took groups until their counts sufficed, and went by the least value among them.
One row in a thousand is years late, so for a busy value that bound is ancient. But each group is sure of one row at its greatest value. Counting that one, and the rest at the least, gives a value that enough rows reach in both cases.

Keepers send only the best 2n + 16 groups of each page. If fewer than that can reach the value, none that was left out can. Otherwise all are fetched.
A keeper still reads one stored row for each segment that has the value, so a busy value's cost grows with the history. That was not timed at size.

## Figures

Three nodes on a busy machine, 10 million rows in 2,001 segments, one client, one run. Making both indexes took 4 s.

| | Scan, ms | Index, ms | Stored rows | Bytes a table's row, one copy |
|---|---|---|---|---|
| By a unique order id | 10.2 | 1.9 | 10 M | 14 |
| The latest 10 rows of one of 2,000 senders | 7.1 | 2.5 | 4 M | 9 |

What an index costs the feeds was not measured.

## What meets it

| With | What happens |
|---|---|
| Amendments | It has all winners, of which `latest` is a part. So it names the segments, but its counts cannot cut an order short there. |
| Expiry | Its runs below the floor go. Where the reader's floor is forgotten, only the table is asked. |
| Closing | Nothing. |
| Swaps | It is a part of its table's definition, and stays with that table. |
| Changed columns | It names columns by position, so a rename changes only how it is shown. |
| The past | It is read at the reader's watermark, also from before it was created, or else the query scans. |
| Rights | The query is checked as written. Its size could tell whether a value exists, so only a role that may read the table sees it in any listing. |
| Backup and restore | The definition is in the catalog. Extents get new ids, and the projection is made anew under the new table's id. |
| A full disk | As a materialized view: a keeper that cannot write refuses, and the query scans. |
| A wrong clock | It reads none. |
| A half upgraded cluster | `CREATE INDEX` is refused with `55000`. |

`IndexesTest` compares each kind of read with the scan, and `HistoriesTest` with its model at every watermark. It has no state but a projection's, which the simulator faults.
