# The promise check

## The problem

The five promises are about what clients see, so the proof must not lean on the server's own
bookkeeping. It also has to run on a 2-core build machine, without root, in about two minutes.

## What to compare against

| Option | Verdict |
|---|---|
| Search for a legal order, as a linearizability checker does | Not needed. The cluster publishes its order (`_seq`), and a claimed order can be checked in one pass. |
| Compare totals at the end | Misses everything transient: a stale live set or a retried scan is wrong for one read only. |
| Take the final raw order, derive all else, and replay every read against it | Chosen. |

The order is the only thing taken on trust, and it is itself checked against the clients' clock.
Each row names its statement and line, and its other values are a hash of those, so the history
keeps 4 bytes a row and a digest for each read. Exact resends of whole statements are kept in,
although they make rows ambiguous, because they are what feeds really do: the checker counts copies
of a line instead of identifying them.

One trap: an answer with no rows carries no `watermark()`. Such a read is checked at the watermark
that its connection saw just before, which is sound because rows are only ever added.

## How to cause faults

| Option | Verdict |
|---|---|
| Network namespaces and packet filters | Needs root, and nodes off loopback. Not built. |
| A proxy that nodes are told about through `--advertise` | The proxy cannot tell which node is calling, so no one-way or partial cuts. Not built. |
| libfaketime, a FUSE disk | Two more things to install, for one fault each. Not built. |
| One preloaded library | Chosen: 180 lines of C. |

The library redirects `connect` to a proxy from a source address that encodes the caller and the
wanted port, fails or delays writes and syncs, shifts the wall clock, and journals each file's synced
length, which gives a power loss on real processes. Nodes are started by the ordinary
`winnow cluster` commands and know nothing of it.

Its limits: the power loss only shortens files, and a cut holds bytes in a proxy, so the nodes' TCP
stacks see a full window where a real cut would show retransmissions.

## Can it fail?

Twenty unit tests spoil an honest history, each in one way. `scripts/planted.sh` plants real bugs:

| Planted bug | Its own test | `winnow promises` on real processes |
|---|---|---|
| Acknowledging before fsync | fails | `THE_TABLE_CAN_BE_READ`, after a power loss of all nodes |
| Trusting the fingerprint | fails | `FIRST_ROW_WINS` and `READS_MATCH_THEIR_WATERMARK` |
| Scanning with a stale live set | fails | `READS_MATCH_THEIR_WATERMARK` |
| A restored voter voting at once | fails | `THE_TABLE_CAN_BE_READ`; the same options pass without the patch |
| Reading a missing set as empty | fails | not tried |
| Counting a retried scan twice | fails | not tried |

Two of these taught something.

- The script first accepted any broken promise. The fsync bug was then "caught" as a failure to
  recover, while a race in `cluster start` was giving that same verdict to sound code. Each entry
  now names the promise that must break.
- The restored voter got past two versions of its fault. Letting it hear only the stale minority did
  nothing, because it waits for everyone during the grace period. Letting it hear both sides did
  nothing either in 150 s of tries. It was caught once it could hear the current voters for 100 to
  500 ms, long enough to finish asking, and then only the stale ones.

## What it found

No run of unpatched code lost a row or gave a wrong answer. All findings were about staying alive.

| Fault | Finding |
|---|---|
| A disk full for 5 s | The node got no key ranges back, and the cluster did not count as settled for two minutes. |
| Draining a node | It was never retired while a feed stayed connected to it. |
| Wiping a node that was just being made a voter | No other change of voters could start for 135 s. |
| Two full disks, then a drain | Both voters were silently stuck for 60 s, the drain removed a healthy one, and the watermark stood for 50 s. The check had no rule for a stall while a fault was being applied, and gained one. |
| A leader cut off from 4 of its 6 peers | It went on leading, and the watermark stood for 8.8 s. |
| A node that reaches a majority but not the leader | Its writes fail for as long as the cut lasts. |
| Starting nodes side by side | `cluster start` read a half-written pid file. |

## Figures

5 nodes on 12 cores, 20,000 rows/s, one run. No read on a spared node failed.

| One node | Watermark stood still |
|---|---|
| follower killed, paused | 0.12 s, 0.18 s |
| leader killed, paused | 1.17 s, 0.97 s |
| leader that hears nothing | 1.00 s |

With 4 of 9 nodes killed, paused, split off or muted, the leader among them, it stood for 0.69 to
0.93 s. After a power loss of all 9 on 6 busy cores, service was back 18 s after they were started.
