# A restore that keeps its numbers, through many nodes

**Problem.** Restore was a feed, so it numbered rows anew. A recorded watermark then silently gave another answer, and a job that tailed
by `_seq` missed rows. One client also parsed, compressed or sorted every row: 11, 16 and 33 hours to audit, back up and restore 40 billion.

## How rows get their old numbers

| Option | For | Against |
|---|---|---|
| Replay through rounds | Judges everything again, and shuffles each key once | A round is one gapless run with one slice an extent. Interleaved and dropped tables would cut it into about as many rounds as there were at first, strictly in order. |
| Copy segment files and forge a ledger | No parsing | Ties a backup to the segment format and the holder layout, and needs a way into the nodes' folders |
| **Place closed extents above the watermark** | Any order, any node. The freezer and the shards' catch-up do the rest, unchanged. | Verdicts are taken from the backup, and each range reads all keys |

The ledger itself is the record of progress: a part that is sent again skips what its extents already cover. A restore of 10.2 million rows was
killed, run again, and then lost the URL's only node while another was frozen. The sums of `_seq` over all rows and over the losers matched.

A part is one table's rows, cut by that table's own counts, so a slow table does not become thousands of tiny segments. Its chunks keep numbers
and verdicts beside the binary form of COPY, which has no escapes to double a value and no byte order mark.

## Where new numbers start

The backup cannot know how far the old cluster went. A fixed jump above its watermark gives two restores of one backup the same numbers. So the start
comes from the clock, at 2^14 a millisecond, plus 2^40 for each restore in the lineage. A wrong clock leaves the fixed jump.

## Figures

10.2 million rows of five columns, 94 MB as a backup. Fresh JVMs of 768 MB on 22 shared cores at a load of 170 to 300, one run each. So the wall
times show no slope, and the CPU times include much compiling. The client's includes about 2 s of starting.

| Nodes (copies) | | Restore | Backup | Verify | Verify 1% |
|---|---|---|---|---|---|
| 1 (1) | CPU s a node | 20 | 20 | 23 | 2.4 |
| 5 (3) | | 15 | 7.3 | 5.0 | 1.4 |
| 10 (5) | | 15 | 4.3 | 4.0 | 1.2 |
| 10 | Client's CPU s | 5.5 | 4.6 | 2.1 | 2.9 |
| 1, 5, 10 | Wall s | 15, 26, 31 | 12, 15, 12 | 14, 10, 11 | 2.7, 3.7, 4.9 |

A restore's work grows with the copies, which stop at five. Nothing was run on separate machines, so an hour on 600 is not shown. All of a backup's
bytes still pass through one client.

## The part that does not shrink

Every range's rebuild hashes every key, so that work for one node does not fall as nodes are added. CPU seconds of the holders' supply threads, in all:

| | 5 nodes | 10 nodes |
|---|---|---|
| Every copy reads raw rows, or takes winners from a sibling that is ahead | 9.4 | 21.6 |
| Holders cache 8 MB of keys sorted by hash, for all ranges | 12.5 | 35.5 |
| Only a range's first copy reads raw rows (as in the table above) | 6.7 | 15.2 |

The cache was a wrong guess. It was meant to keep the copies in step, as followers would catch up on hits. A miss cost several plain reads, and
it seems that the copies drifted further apart than the cache reached. With the last row, if about half is raw reading (80 ns a key), 40 billion
rows take each node about an hour. Sending the keys through the rounds' shuffle would remove that.

## The audit

It is now a GROUP BY on the nodes, whose shuffle and hash are the query engine's. What is given up: the client no longer sees the keys, so it trusts
the engine's grouping as it already trusted its scans.
