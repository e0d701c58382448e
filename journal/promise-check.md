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
