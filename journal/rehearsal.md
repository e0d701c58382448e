# A rehearsal before the first row

150 cold nodes on 14 cores showed no row for 19 s. Each needs seconds to load classes, link lambdas and codecs, and compile on first
use, and a round waits for the slowest. Of the remedies tried on 0.3.0, synthetic load before serving gained most: the latest
acknowledgement of a cold start fell from 9.9 to 15.8 s to 0.7 and 3.8 s. Stored profiles cannot be had while the vector module is loaded.

| Where the load could go | Why not, or why |
|---|---|
| A hidden table in the real cluster | It spends sequence numbers and ledger entries, and N nodes joining make N times the rounds for everyone. |
| A private cluster of one | A node that sends to itself skips the codecs, the replication and the shuffle. |
| **A private cluster of two, in the process** | It shares nothing with the real one, so it can be dropped at any moment. Chosen. |

It runs in a large cluster, where the slowest node matters, and on any node with 8 cores or more. It ends at the first real row, so it never competes with feeds.
It does not warm the sockets, TLS, the PostgreSQL protocol or the overlay's forwarding.

## What it gains by itself

The same build with and without it, alternately, on 8 cores of a busy machine, with the threshold for a large cluster lowered to 2.
Every node then took 20 COPYs of 500 rows, each followed by a report and a look-up. Two runs each.

| Nodes | | CPU-s a node before the load | Under the load | First answer from every node, s |
|---|---|---|---|---|
| 12 of 300 MB | cold | 4.9, 5.2 | 5.2, 4.5 | 4.3, 4.2 |
| | rehearsed | 7.5, 7.5 | 3.7, 3.6 | 1.7, 1.7 |
| 6 of 1 GB | cold | 7.3, 7.3 | 5.3, 5.6 | 1.8, 2.4 |
| | rehearsed | 20.3, 21.0 | 3.5, 3.3 | 0.7, 0.9 |

So it costs more processor time than it saves, and pays only by spending it while nobody waits. A node of 1 GB also held 130 to 180 MB
more afterwards, which is heap that real load would have touched anyway. The small nodes got through 19,000 rows, just short of
the first segment, so the rehearsal now freezes at 8,000.

The budget was later raised to 40 s, and the cipher of TLS added. [overload.md](overload.md#on-600-one-core-machines) has what that gave. The cipher was [taken out again](cold-nodes-on-one-core.md#the-rehearsal).

## In a small cluster

Five nodes of 2 GB on 32 quiet cores were offered 3 M rows/s with `random` keys and the readers, a few seconds after `cluster up` had
returned, which does not wait for the rehearsal. Runs of 12 s with and without it took turns. The latest row, in seconds after due:

| Without | 11.4 (the machine's first run) | 8.1 | 6.6 | 6.2 |
|---|---|---|---|---|
| With | 5.1 | 5.3 | 3.5 | 2.8 |

The host took 5 to 10% of the processor in the first two pairs, and 1% in the others.
