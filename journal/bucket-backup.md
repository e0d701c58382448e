# Continuous backup: segments as they are, and a chain of checkpoints

**Problem.** `winnow backup` sorts and re-encodes every row through SQL, at about 2 million rows a second, and reads its whole folder before each run. It cannot run each minute beside
the feeds, and a trillion rows would take five days. It and expiry had also caused 40 of 220 bugs, each by repeating the other's rules. A third copy of those rules was to be avoided.

## What says which objects exist

| Option | Why not |
|---|---|
| A ledger entry for each upload, with the object's SHA-256 | The ledger, or its volumes, would gain a field for each segment. Volumes never change, and are often written before the storage is set. |
| Holders upload as they freeze, and the leader lists the bucket | A listing costs the history, and says nothing of what was read back. |
| A checkpoint lists only what is new | A restore would read 5 million checkpoints after ten years, and one lost checkpoint would break all later ones. |
| A checkpoint mirrors the ledger's volumes | The bucket must keep what the ledger forgets: whole rows that have expired, and dropped tables. |
| **The leader compares the cut with the bucket's last checkpoint, and lists what it adds in linked pages** | |

A segment's object is named as its file is, by table, extent and the ledger's checksum. So whoever has a `Frozen` can find the object and check each range of it, and cold reads will need no
further state and no second upload. The restore already reads them by ranges with the unchanged `Segment`. The checksum has 64 bits and is no defence against an attacker who can write to the bucket.

What is new follows from two things: the segments with rows above the last watermark, and the extents that had tails then. Nothing walks the history. The leader keeps no state that matters:
each try begins by reading the bucket. That also makes a write with an unknown outcome harmless, since the next try simply finds it there or not.

The price is that segments go up in one burst each minute, and not as they freeze. It needed no queue, no watcher on the holders and no record of what was sent.

## Rows that are not frozen

| Option | Why not |
|---|---|
| Freeze every extent at each checkpoint | A slow table would make half a million segments a year. |
| The folder's parts, for all new rows | Every row would be sorted and encoded a second time. |
| Upload the logs' bytes | They lack numbers and verdicts, and a restore would need a second reader. |
| **Write the new rows as a small segment** | One format, one check and one reader. Another holder compares it with its log by the freezer's own comparison. |

An extent can stay open for a week, which would be 10,000 tails in each checkpoint. So the 17th replaces them all. If a segment becomes a stub before it is uploaded, its tails stay on the list, and the
stub counts only from their end: those tails may be what satisfied `expire_after_backup`.

## Whose chain it is

A token in the ledger for the next number was the first idea. A clone has the same token. A checkpoint therefore carries the bookmark of its cut, and a cluster adds only to a checkpoint whose entry its
ledger has. A clone, and a ledger that went back, fail that one test. A prefix holds one history, as a folder does: with several, `winnow restore s3://...` would have to guess.

Names count down, so one listing of one key finds the newest. A search by halves over the numbers would have stopped at a deleted checkpoint, and restored an old one without a word.

## The restore

The command shows a checkpoint to the existing restore as a folder's manifest, and merges the pieces into parts while it sends them. The cut (`LedgerCut`, `CutPoint`), the counts of unsaved keys
(`CountedCut`), the awaited place (`AwaitedFolder`), the parts (`PartPacker`) and both restores are the folder's own code. Whether a row counts as whole or as a key goes by the floor at its
checkpoint, as in a folder, and not by whether its object happens to be a stub. Otherwise a loser could be saved whole after its winner's key had gone, and win in `--table`.

Writing a real folder first was simpler still, but needs a disk as large as the backup. Attaching the objects without copying them needs cold reads.

## Figures

Five nodes and MinIO on 32 cores, unpaced for 35 s, with all files in `/dev/shm`, in turn without and with a storage. The interval was 10 s, so that a short run has three checkpoints. That makes six times
the usual share of tails, which were 15 to 18% of the bytes. About four fifths of the rows were uploaded within the run. This was before the scrub.

| | Without | With |
|---|---|---|
| Million rows a second | 3.57, 3.91, 4.00 | 3.65, 3.63, 3.87 |
| The nodes' CPU seconds for a million rows | 6.04, 5.27, 5.08 | 5.87, 5.77, 5.56 |

So the median rate fell by 6.5%, and the CPU rose by 9.5%, with runs that differ by as much among themselves. MinIO took 20 CPU seconds more. A checkpoint of that cluster was about 20 kB.

A restore of 30.4 million rows into three nodes on four busy cores took 68 s, of which the command used 63 CPU seconds: 2 µs a row to merge runs of a dozen rows and encode them. That was not tuned.

In 120 simulated runs, 3,533 checkpoints restored right and 21 were refused, all after the store had spoilt an object at rest. With the read-back taken out, 6 of 12 runs failed.

## What failed

- A holder first answered only when its upload was done, within five minutes. The simulator lost such an answer, and the checkpoints stood still for those five minutes. A shorter timeout would
  make a busy holder a suspect for reads and writes too. Now a holder answers within 2 s, and the leader asks again.
- The first version never looked at an object again. A tester deleted one old segment, as a lifecycle rule would: every later checkpoint succeeded and could not be restored, and `expire_after_backup`
  freed the last sound copy. Reading everything each time, as a folder's run does, would cost the history. So each checkpoint now scrubs one page of the list, with the cursor in the checkpoint itself.
  Holders put back what they can. Any other loss fails the checkpoint, and the ledger then forgets how far the tables were backed up, since holding back only later rows would still let the old ones go.
- The same tester found two more. A whole restore counted dropped tables' rows too, and so needed objects that the scrub passes over. And after a move to a new prefix, rows expired on the old one's word.
- The first check of the counts allowed as many missing rows as had expired, as the folder's does. Here the ledger says exactly how many stubs are gone, so the check uses that.

## Where it meets other features

| With | What happens |
|---|---|
| Amendments | Versions are rows. Superseded sets are rebuilt after a restore. |
| Expiry, closing | As for a folder. A stub is taken only if the cut's floor has passed it, and otherwise the try fails and the next cuts later. Nothing holds rows back for the store but `expire_after_backup`. |
| Swaps, renames, drops | Tables go by their ids. A dropped table stays restorable as of its last checkpoint. One that is dropped during a try fails that try. |
| Added columns | A piece has the columns of its time, and the restore adds NULLs. |
| The past | The timeline and the names' past are saved. `HistoriesTest` asks a restored cluster every question at every watermark. |
| Large transactions | The cut falls between them, and asks for a pause of loads if they overlap, so at most once a minute. A table that had rows before it had a name is saved from its first row. |
| Rights | Only an admin sets the storage. `sys.storage` is read as `sys.subscriptions` is. Checkpoints have the passwords' hashes. |
| Backup and restore | A folder can be kept beside it. No checkpoint is cut during a whole restore, and none saves a `restoring_...` table. The storage is not restored. |
| A full disk | Tails and read-backs use drafts, which may take the room that expiry may, since expiry can be waiting for them. Without even that, another holder does the work. |
| A wrong clock | It changes only the age that is shown. The leader also raises the alarm by its own count of the time that it has been failing. |
| A half-upgraded cluster | The statement is refused until level 3, and nothing is sent before it. |

## Limits

The first checkpoint lists all segments in the leader's heap, as a read of the whole history does: about 12 MB for 40 billion rows, by arithmetic. Rows can still expire between a loss in the
store and the scrub that finds it. A restore copies every row, so "reads within two minutes" holds only for a small cluster until it can attach the objects. Amazon's own S3 and `aws:kms` were not tried.
