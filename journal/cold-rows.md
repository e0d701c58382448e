# Cold rows: a stub, and the rest of its segment in the bucket

**Problem.** A cluster with a bucket kept each row there and on every holder, for as long as it had to be readable. Giving up the local copies is the first thing that Winnow does which leaves
one copy of money in somebody else's hands. So the design with the fewest new rules was wanted, and not the one with the smallest disks.

## What a cold segment is

| Option | Why not |
|---|---|
| A cold volume leaves its placement groups, and any node reads it | Repair, plans and the index's rebuild would each need a second path, and a rebuild would wait for the store. A table under 2,048 segments has no volumes. |
| A flag for each segment | Volumes never change, and the ledger would grow with the history. |
| A bound in the table's lifetime, beside its floor | Backups carry the catalog, so every restore would have to remember to clear it. |
| **A bound for each table in the storage's record, and expiry's stubs** | |

A stub is some stretches of its segment, byte for byte, with the footer and so the checksums of all that it left out. Repair, drains, balancing, the scrubber and the key index already handled stubs.
They changed in one place: a stub is a sound copy up to the higher of two bounds. Since the bound goes by a segment's last row, an idle log below it could freeze later and be cut without ever having
been uploaded. The entry is refused while there is one, and the leader closes it.

The upload's own read-back may be years old when the rows go. So the same code runs again first, and replaces a bad object while the holders still can.

## Reading without waiting

| Option | Why not |
|---|---|
| A file whose reads block on the store | A silent store would take every scan thread, and the simulator has no threads to block. It also makes each request wait for the one before. |
| Fetch whole segments | 20 MB for one row. |
| Work out beforehand what a fragment will read | It would repeat the logic of sieves, totals and cut-offs, and go stale. |
| **Run the turn, let it miss, and run it again** | |

A miss starts a request and sets that extent aside, and the turn goes on with up to 32 others. If it has covered nothing, the holder runs it again when the wave has come. The coordinator sees ordinary
pages, so the tiling is as it was. A miss within a morsel would throw away its worker's output, so a scan asks for its columns' blocks first. Anything unforeseen still works, a page at a time and then in growing steps.

Bytes from the store that fail a checksum are forgotten and fetched again, and never blamed on the stub. After four tries the object is named. An outage has its own error, which ends the read at its second holder.

## Moving

The first plan refused any other prefix while rows were cold. That would have ended the backups of a clone for good, and of a cluster that changes providers. Now the ledger keeps the former storage until the
new one's first checkpoint, and a holder that is asked to upload a cold segment takes it from there. A prefix that already has other checkpoints is refused, since its list would be believed without a read-back.

A cold object is never written in the store that it is read from. Otherwise two unlucky reads and one bad write during a scrub would destroy the only copy.

## Nothing is deleted

Every checkpoint is kept, and each lists all objects before it. So no object is ever unneeded, and the keys need no right to delete. Deleting needs a rule for dropping checkpoints first.

## Figures

Three nodes of 1.5 GB, MinIO and a proxy that adds 30 ms to each request shared four cores of a busy machine. The table was the benchmark's, with 40 million rows and `venue` keys. Each figure is from one run.

| | Local | Cold |
|---|---|---|
| A node's segments | 827 MB | 145 MB |
| With its key index | 1,240 MB | 557 MB |

| Read, in this order | Local | Cold | Requests | Fetched |
|---|---|---|---|---|
| One row of nine columns, median of 50 | | 155 ms | 15 | 1.1 MB |
| The whole table's totals | 23 ms | 434 ms | 63 | 3 MB |
| A day by symbol | 462 ms | 906 ms | 125 | 73 MB |
| One account | 30 ms | 204 ms | 38 | 38 MB |
| All columns of all rows, with a cache of 30 MB | 1.9 s | 11.4 s | 2,794 | 665 MB |
| `ORDER BY _seq LIMIT 1` | 0.3 s | 4.2 s | 986 | 538 MB |

The last shows what is lost: a scan fetches all its columns for every window that may pass, though it would decode only a few rows of most. With a cache of 30 MB, 24 scans at once all ended within 7 s, and a
node's drafts stayed under 28 MB. Look-ups beside them took up to 1.2 s, so scans now leave them some of the cache.

With the store frozen for ten minutes under 40,000 rows a second, each acknowledged row was readable within 1.8 s, no damage was reported, and all 886 checked answers were right. With it frozen, the
nodes also started without their key indexes and one without its segments, rebuilt both, and excluded a resend.

Without a storage, look-ups ran at 41,600, 41,300 and 23,400 a second before, and 33,800, 32,500 and 22,900 after, in turn on 32 shared cores. The six rates fall in the order of the time that the
host withheld the cores (57 to 182 s), so they settle nothing. The path gained one test for null.

190 simulated seeds passed, with 2,820 entries that made rows cold. Without the wait for idle logs, 4 of 12 failed. Without the second read-back, the scripted case of a decayed object failed.

**What stands in the way of a tenth of the disk:** the key index is 74% of what is left, and the stubs are the rest. Both grow with the rows until closed periods' keys can leave, which is not built.

## What failed

- A store under the same URL and another endpoint was taken for the same one if its checkpoint had as high a number. [Two chains can both have that](bugs/move-back-strands-cold-rows.md).
- Each read first waited 4 s for a silent store by itself, and the next in line again. A query of a crowd took 20 s to be refused. The silence is now the node's.
- A first checkpoint leaves out tables that are named like a restore's. A move would have left a cold table of such a name behind. This was found by reading.

## Where it meets other features

| With | What happens |
|---|---|
| Amendments | The version is a key column, so superseded sets are rebuilt from stubs. A cancel column is fetched. |
| Expiry, closing | A cold stub is an expired one already. Freed rows leave the cache, and no longer tie the cluster to the bucket. Their objects stay. |
| Swaps, renames, drops | The bound goes by the table's id, and goes with the table. A copy is local. |
| Changed columns | No object changes. They are read as the local file was. |
| The past | Unchanged. `HistoriesTest` asks its questions of a table that goes cold after a second. |
| Large transactions | A checkpoint is cut between them. A table goes cold only once it has a name. |
| Rights | Only an admin sets the option. Reads are checked as before, and use the cluster's keys. |
| Backup and restore | A folder's backup reads through SQL. Every restore makes all rows local, and leaves the option off. A cluster that is mostly cold thus needs far larger disks to come back. |
| A clone | Only a checkpoint that it has won lets a cluster make rows cold. Both go on reading. |
| A full disk | The read-back may use expiry's room, so rows can still go. The cache is dropped, and cold reads are refused. |
| A wrong clock | Ages go by the counted time, as for `retention`. |
| A half-upgraded cluster | The option needs a storage, and that needs level 3. |
| A ledger that goes back | Stubs above its bound count as damaged. The bucket has a later checkpoint to restore. This was not run. |
