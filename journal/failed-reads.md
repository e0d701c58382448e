# Reads that failed on healthy nodes, and slow restarts

Reads on other nodes must not fail when one node does. The promise check counted such failures, but its histories had not been kept. So
a run of 0.1.0 on 7 nodes was kept (`--keep`, seed 741144088, ended by hand in its rolling restart), and every failed call on a spared node was
read with its error.

| Failed reads in its 18 whole faults | Cause | Remedy |
|---|---|---|
| 11, "the node is still starting" | A node counts as up once it follows the ledger, a second or two before it serves. A shuffled query tried it four times in 0.6 s. Three came after a power loss, which would explain the two that an earlier run left open. | A retry leaves out nodes that are not ready. |
| 5, the client's 20 s or its node's restart | `_differs` looked up every loser's winner before the limit. | It looks up only those that are read. |
| 2, "none of the nodes that hold extent can read it" | All four holders were alive, and too busy to answer a probe in 400 ms. | A read that met silence goes on for 12 s while a holder is up, not 4 s. |

The benchmark's failed reads after `--disturb kill_leader` are no fault. It spreads 300 active readers over 5 nodes, and counts each that loses its
connection to the dead one. Two small runs counted 15 and 52, with no error but `08006`.

Not built: keeping a node down until it serves. It would also spare writers the 10 s for which they avoid a holder that refused them while it started.
But "up" also steers the choice of voters, which has to work before anything serves.

## Runs after the changes

At 10,000 nominal rows/s, on a shared machine. In none did a call fail on a spared node while a majority lived, and none lost a row or gave a wrong answer.

| Nodes, cores | Faults | Seed | Rows | Result | Longest stall with a majority |
|---|---|---|---|---|---|
| 3, 4 | all 25 | 11 | 6.7 M | Passed | 1.6 s |
| 7, 4 | all 25 | 741144088 | 7.9 M | Passed | 1.3 s |
| 7, 4 | 12 partial partitions of the leader | 484940835 | 2.0 M | Passed | 2.3 s |
| 5, 4 | 18 at random, with eager balancing | 90210 | 4.6 M | Passed | 2.6 s, a drained leader handing over |
| 3, 2 | all 25 | 31337 | 7.0 M | **Broken** in the last, `chaos` | 2.3 s |

## A link that stayed dead

In that last run one node never got key shards again. Its learners were dropped as too slow after 3 to 5 s, over and over, which looked like
a matter of tuning. Its log had the real cause: a buffer freed twice.

Frames wait in a list until their link has connected. If the peer reset the connection during the first write, the channel closed inside the loop over
that list. The closing code freed the list again and threw, before it had taken the link out of the table. So every later call on that route failed, for
as long as the process lived. The list is now emptied before the first write. `LinkTest` fails without that.
With the fix, `grow`, `shrink` and three rounds of `chaos` passed on 3 nodes and 2 cores. The whole run was not repeated.

## A holder that was avoided for too long

A writer avoided a failed holder twice as long each time, up to 160 s. On three nodes it writes two copies meanwhile, so a few faults of one
node in a row could outlast the check's two minutes. This was read from the code, after healing took 30 s in one run, and then shown in the simulator. A holder
is now forgiven once the ledger has noticed the fault, since the ledger also says when it is over.

## After all nodes lose power

| Part | Seen | Remedy |
|---|---|---|
| Waiting for a voter whose disk had been emptied | 8 s of a 14 s restart | Nobody waits for a retired member whose address has a new owner. |
| Replaying the ledger | An idle node's start took 6.3 to 6.8 CPU-seconds with 9,000 entries to replay, and 4.1 to 4.9 with 1,800 | A snapshot every 2,000 entries, not 10,000. |
| Starting the JVM | The rest. About half of it is the compilers. | None. |

So the time follows the cores that each node has. The watermark rose again 4.8 s after 4 nodes were started on 4 cores, 13.8 s after 7 on 4, and 16 s
after 4 on 2.

## `WholeClusterTest`

Its one failure is still unexplained. Three more runs on 2 busy cores passed. The likeliest race is in the test: it takes every new segment
file on one node for its own table's, and the test before it may leave one of a dropped table. 25 tries at that window showed no such file, so the test was left alone.
