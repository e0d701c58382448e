# A newcomer's trial of the manual

The manual was rewritten for 0.8.0 by writers who knew the system. To see whether it is enough for someone who does not, a model that had read neither the code nor the journal
unpacked the release archive and typed what the pages print. It read the code only afterwards.

## What was tried

All ran on four shared cores of one machine. Each "machine" of a cluster with secrets was a loopback address, with its own copy of the secrets, an unprivileged user and `--memory 512m`.

| Task | Result |
|---|---|
| `winnow demo` | 49 s. All 112 answers were right. |
| The first day | Every command and answer was as printed. |
| Six nodes in three sites, with TLS. The leader's site was killed 1.5 s after a load of 200,000 rows was started. | The load ended 4 s later, with the right counts. A fourth site then took the lost one's place. |
| Replacing a node that lost its data folder, and one that lost its secrets too | Each was in place within 15 s. |
| A folder's backup in two runs, restored into three nodes, whole and as one table | After the whole restore, the count and the sums of amounts and `_seq` were the same, and `verify` agreed. |
| MinIO, with all 600,000 rows cold. Every data folder was deleted, and a new cluster restored from the bucket. | The same. One table also came back from an earlier checkpoint. |
| Certificates from another authority, and renewing one | The node took the new one within 6 s. |

No answer was wrong, and no task needed the code.

## What stopped or misled the reader

| Where | What | The manual now |
|---|---|---|
| Three sites, step 5; the first backup | `winnow status` and `winnow backup` as printed ask 127.0.0.1, where a real node does not listen. With `--url`, they then lack a password. | Prints both, and says once that every command needs them |
| Deploying | "With its modes, for the user that runs the node, and run `sync` there" gave no command and no reason. `ca.crt` is for clients, but has mode 600. | Says how and why |
| Deploying | The copy of the secrets that one keeps for later machines still has its founding token. | Says to delete it |
| Deploying | "Voters", "key shards" and F came before any definition. | Links to the terms, and defines F |
| A lost node or site | Nothing said that the new node needs the secrets, that it gets a new number, or when the job is done. | Says so |
| After a restore | The steps named only a folder, and left out the spent token and `keep_local`. | Has all three |
| A bucket | `--checkpoint N` is for "the last before a mistake", but no command lists checkpoints. `take_over` had no syntax. | Says where the store lists them |
| Restoring | The only line of progress said `0%` beside all the rows, since the bar starts again for the key index. `fills@43` was unexplained. | Explains both |
| Cold rows | Nothing said that rows wait for a checkpoint. | Says so |
| Operating | `status` showed 6 copies missing in a cluster without rows. It counts key shards too. | Says so |

## Left as it is

- A refused connection and a missing password get the JDBC driver's words. The first speaks of a "postmaster", and neither names `--url` or `PGPASSWORD`.
- No command lists a bucket's checkpoints with their times.
- Before its audit, the demo prints some 50 lines of the benchmark's figures, in terms that a first-time user has not met.
- A healthy new voter logs that its log ends "below its floor", which reads like damage.

Not tried: systemd, host names, addresses off loopback (so no channel binding), delay between sites, and a real S3. The manual's warning about Debian's `/etc/hosts` is from general knowledge.
