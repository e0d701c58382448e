# What the code assumes of its libraries, and which defaults were unsafe

The safety-critical packages were read against the promises, apart from their writing, for what the simulator cannot
see. No way was found to lose a numbered row or to misjudge a key. What was wrong lay at the edges.

## Assumptions

| Assumed | Checked against | Result |
|---|---|---|
| Ratis calls the state machine's `flush` before each sync of its log, so a new file's name can be synced there | `SegmentedRaftLogWorker.flushIfNecessary`, 3.3.0 | True of ordinary flushes, which are synchronous by default |
| Ratis counts an entry as flushed only after a successful sync | `FinalizeLogSegment.execute` | **Not when it rolls a file.** It closes the stream through `IOUtils.cleanup`, which throws nothing, and advances the flush index. See "Left as it is". |
| Ratis renames log files without syncing the folder | the same class | True, and `LogMachine.flush` makes up for it at the next flush |
| A failed log write reaches `notifyLogFailed` | `WriteLog.failed`, `FinalizeLogSegment.failed` | True |
| Kafka's consumer misses no message | `FetchCollector`, 4.4.0 | **False** with any reset policy: it logs at INFO and jumps. The policy is now `none`. |
| Offsets follow the acknowledgement | `Subscriber`; `KafkaTest` with a real broker | True. Automatic commits are off. |
| `GZIPInputStream` reads to the end or fails | its source in JDK 25.0.3, and a trial | **False.** A bad or cut header of a later member is taken for the end. `Gunzip` checks that the input ended with the last member. |
| pgjdbc with `channelBinding=require` needs no certificate file, and refuses a server without TLS | `EndpointTest`, 42.7.15 | True. Its sources could not be fetched, so its refusal of a TLS server that asks for a plain password was not checked. |
| A file's name is durable only after its folder's sync | every create and rename in `store`, `index` and `Disk.replace` | Each is followed by the sync before anything rests on it |
| A failed fsync may succeed when repeated | `ExtentLog`, `Guard`, `Salvage` | None repeats it: the log is sealed, the index goes back to its checkpoint, the Raft file is written anew |
| No file is closed, unmapped or overwritten under a reader | `SharedFile`, `Spares`, `Upkeep` | Leases and the index's lock see to it. A recycled log's old blocks fail the new extent's checksums. |

The aggregate cache's key is the bound plan, which holds the table's id and columns, and the time zone. Entries carry their
watermark. No answer depends on anything else. The sketch of top groups rounds upward at every step.

## Defaults that were changed

| Before | Now |
|---|---|
| A transaction's read lacked its own rows, with a notice that drivers hide. Filling a staging table, copying it and dropping it in one block lost every row. | Error `0A000`, only for tables that it has written |
| A COMMIT that failed after DROP TABLE said "nothing was stored" | `40003` |
| A read in a query string committed an earlier DROP, which then outlived an error | Only pending rows make a read commit, and a later failure warns of it |
| Commands used the driver's `sslmode=prefer` | Off loopback, TLS with channel binding |
| A node's folders, with rows and Kafka passwords, followed the umask | Mode 700 |
| Ranges split by rows only. Keys over 512 bytes take a page each, so a log could reach its limit, and every copy would then have been emptied. | Also split at 32 GiB |
| The window grew with the nodes without bound. By arithmetic, its losers could pass the 4 MB of a ledger entry from about 840 nodes, or at 600 with 3 copies. | At most 2^24 rows. Not tested at that size. |
| Reports went only straight to the leader, so a node cut off from it alone could not write | Repeats also go through another node |

## Cold resends against the 5 s promise

The sequencer lets 200,000 keys a node wait, and a cold shard judges about 17,000 a second. In `BacklogTest` that made
acknowledged rows wait 9.3 s. A smaller window would cost throughput all the time, and one that adapts would still let the
first burst through. Neither helps with one large statement. So the window stays, and the acknowledgement waits instead,
until its round is within 50,000 keys a node of the watermark.

`winnow bench --rows 30M --rate 0 --readers 0`, 5 nodes on 9 cores of a busy machine, alternately:

| | Held back | Not | Held back | Not |
|---|---|---|---|---|
| Rows a second, last quarter | 1,913,838 | 2,338,494 | 2,220,115 | 2,347,031 |
| Rows a second, whole run | 1,382,249 | 1,650,497 | 1,666,940 | 1,671,138 |
| Acknowledged to readable, p50, ms | 46 | 97 | 42 | 105 |

Unpaced feeds lose between nothing and 18%, since they wait for their acknowledgements. The promise comes first.

## Left as it is

- A transaction is atomic for each table only. Refusing more would break ordinary clients, and doing better needs a ledger
  command that numbers several extents or none. A failure in between is `40003`.
- Replacing a table under its own name drops the old one before the new rows are stored. Mending that needs a rename.
- In the extended protocol, CommandComplete comes before the commit at Sync. Drivers wait for ReadyForQuery.
- A voter whose fsync fails just as Ratis rolls a file goes on as if it had worked. If the bytes are then lost, its next start
  finds the file short, and it counts as one of the F damaged voters.
- A proposal that is delayed by over 50,000 entries, say in a paused relay, can be applied twice. Commands about rows check
  what they assumed, but a grant or a password does not.
- `winnow.as_of` on a table that was dropped and made again reads the new table, which was empty then.
