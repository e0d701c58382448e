# Coming back costs nothing

## Two nodes of five return

Their return stalled writes for longer than their crash had. The leader marks a node up when its ledger is heard, which is seconds before its key shards run.
A range that had been decided by its last copy and a recheck then waited for a second copy again: 0.5 s while the newcomer took no calls, and up to 3 s once it promised to answer and was cold.

| Option | For | Against |
|---|---|---|
| Mark a node up only once it has caught up | No new state | It could not catch up: nobody sends keys to a node that is down. Nor could it serve where it is needed for F + 1 copies. |
| The node marks itself when it starts | No change to the leader | The leader hears it first. A node that was paused or cut off does not start. |
| **The leader sets the mark of an orderly restart, just before it marks the node up** | Writers, senders, relays and readers already go round that mark. It is an old command, so it works in a cluster that is half upgraded. | The mark no longer tells an orderly stop, whose key ranges are awaited for 150 s and not 30. So each node notes who has come back since being down. |

The node used to take the mark away once each shard had been at the watermark at some time, which a paused node always has. Now each must be past the watermark of half a second ago.

The longest write with 60,000 rows/s on four cores, in two returns each: 1.18 and 2.33 s before, 0.21 and 0.15 s after. The crash costs 0.6 s either way.

## A zone returns

On 495 machines the rate fell to a quarter for 15 s, and that was not traced. The simulator shows what else begins in that second, on 120 nodes: every writer closes its extent for one in more zones,
78 are frozen at once, and 590 copies move in 4 s. So writers now move about eight a second, a marked node fetches only what is short of copies, and both kinds of fetching yield while rounds are slow.
These three were not measured apart, and not on real machines.

## Four nodes of one group are paused

The last copy's recheck reads every slice of the round again, and met the paused nodes as holders and as corners, for 2 s each time. Only the leader knew that they were silent.
It now marks them as lagging, and the recheck asks again when it sees a new mark. A node takes that mark away itself, so a wrong one lasts for one entry.

| Simulated | Four of 40 paused: the standstill, s | 120 starved nodes: the worst of 8 seeds, s |
|---|---|---|
| Before | 1.9 to 9.6, in 6 seeds | |
| The mark | 1.7 to 2.0 | |
| And any round of over 750 ms asks about second copies sooner | 1.6 to 1.9 | **5.5**, with 4 or 8 wrong marks in half of the seeds |
| The mark alone, and only if the last copy answers within 100 ms and rounds were not slow | 1.8 to 2.0 | 4.2, with none |
| And such a round asks at once, unless the last three were slow | 1.6 to 1.8 | **5.0**: a cold cluster has had no three rounds |
| **And it asks at once only after a prompt round** | 1.6 to 1.8 | 4.2 |

A second of what is left is the roll call, and half a second is the silence that excuses a copy.
The starved cluster is near its limit of 5 s for other reasons too: one idle timer more on each node, which only changes the order of events, made a seed stand for 5.9 s.

## A drain

The 5 s that a drain from nine nodes to three once cost did not come again, with 0.7.0 either. With the leader among the drained and 80,000 rows/s, the longest write took 1.0 s on 0.7.0 and 1.1 s now.
A log of another drain showed a possible cause: the leader handed over to a node that was draining too, and each hand-over took up to 0.6 s. It now prefers an heir that stays. That was not timed.

## The gate is missed

```sh
winnow promises --rate 30000 --hold 4 --set extent.rows=1048576 --views --amendments --aim leader --victims minority --faults kill,pause,isolate,flap,stop,resize,cut_zone
```

Seeds 21 to 23, with five nodes and the clients on four cores of a busy machine, so at far less than half of the held rate. The leader and one more are struck, except in one cut zone. The longest calls on other nodes, in seconds, for the fault and then its undoing:

| Fault | Write | Report | View | `latest` |
|---|---|---|---|---|
| `kill` | 1.5; 0.5 | 0.6; 0.6 | 0.6; 1.3 | 0.7; 1.2 |
| `pause` | **2.2**; 0.4 | 1.1; 0.8 | **3.3**; 0.4 | 1.2; 0.2 |
| `isolate` | **3.1**; 0.4 | **2.3**; 0.2 | 1.7; 0.2 | **3.7**; 0.2 |
| `flap` | 1.3; 0.5 | 0.9; 0.3 | 0.9; 0.4 | 1.2; 0.4 |
| `stop` | 0.7; 0.5 | 0.6; 1.0 | 0.9; 1.8 | 0.7; **2.3** |
| `resize` | **2.6**; 0.9 | 1.7; 1.3 | 1.8; 0.9 | 0.8; 1.3 |
| `cut_zone` | 1.1; 0.3 | 0.9; 0.5 | 1.0; 0.1 | 1.2; 0.2 |

One run had no call over 2 s, and the others missed in one and three of their 14 lines. The 3.1 s had an election that itself took 0.9 s, and the 2.6 s the two hand-overs. The rest were [traced later](failover-waits.md).
From nine nodes to three and back, on the same four cores, writes took up to 2.4 s, and a view 6.2 s while six nodes started.

## With other features

Both marks are hints, and no answer depends on them. No time of day is read, and nothing new is stored or sent. A node with a full disk keeps the first mark for two minutes.
`winnow simulate` marks every node that comes back.
