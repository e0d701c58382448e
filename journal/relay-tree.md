# The relay tree, and what the leader pays as N grows

Ratis can feed non-voters as listeners, but then the leader keeps a thread and a stream for each, and
each runs a Ratis server with a log. So non-voters run no Ratis. They get committed entries from a
parent, and the whole state if they are too far behind.

- **The tree is only a preference.** A committed entry is the same from anyone, so a node follows whoever
  brings the leader's newest pulse. A dead relay, a cycle and a partial partition are then one case.
- **Voters follow the same feed.** One path for all nodes, and a promotion changes nothing for the rest of the node.
- **Silence through a relay only prompts a direct ping.** Otherwise one dead relay would take √N nodes down with it.

## Measured

Whole nodes with `--memory 256m` on one busy virtual machine, one run each, from 12 cores (25 nodes) or 9.
Messages are TCP segments on the links, of all subsystems. Idle is sampled 5 s after the start.

| Nodes | 25 | 50 | 100 |
|---|---|---|---|
| `cluster up` | 6.9 s | 13.8 s | 26.9 s |
| idle node (median): CPU, resident | 4.2%, 84 MB | 2.7%, 86 MB | 2.2%, 85 MB |
| idle leader: CPU | 10.0% | 11.5% | 12.0% |
| idle leader: sent a second, kB/s both ways | 185, 32 | 206, 35 | 239, 39 |
| load: 15,000 rows/s, no readers, from | 200 feeds | 50 feeds, 500 ms linger | 200 feeds |
| leader: CPU, sent a second, kB/s | 77%, 1,587, 1,978 | 35%, 775, 1,818 | not held |
| median node: the same | 38%, 710, 591 | 13%, 178, 285 | |
| acknowledged to readable, p99.9 | 298 ms | 1,260 ms (polled every 200) | 12 s |

Four times the nodes cost the idle leader 1.3 times the messages; most are the heartbeats of its eight
fellow voters. The loaded columns differ in their load, so they give no trend. An idle node misses
the 2% target narrowly. Starting costs each JVM about 2 CPU-seconds, which is all of the start time here.
200 nodes were not run.

100 nodes on 9 cores could not hold the load, and showed two things. The first attempt never came up
(see `old-disks.md`). In the second the leader marked 42 starved nodes down, which closes extents and
starts repairs, and the lead changed four times. Now, when more than F fall silent together, they get 4 s.
That run was not repeated; at 50 nodes there were 6 false downs and no election.

The leader had three open links to every node (297 at 100) shortly after the start, although only about 20
nodes follow it. Which subsystems opened the rest was not traced.
