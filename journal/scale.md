# Scale: what broke on the way to 600 nodes

For 0.1.0 only 17 machines of 4 cores could be had, so 600 nodes ran only in the simulator. For 0.2.0 there were 75 of 8
cores, and for 0.3.0 there were 50. The current figures are in `docs/operating/sizing.md`.

## The pace of rounds

A round has a fixed cost on every node: an entry to apply, a message to each shard copy, and a verdict. At first entries
were 2 ms apart plus 1 ms for each 1,000 rows, up to 10 ms. A profile at 1 M rows/s put the ledger's and the sequencer's
threads at 10% of node CPU. Rounds now lengthen with rows and with the number of writers, up to 16 ms, and a later profile
at 2.2 M rows/s had them at 4%. The two profiles differ in more than this change. A lone client still gets 2 ms rounds.

The rule by rows was wrong: four clients with 10,000 rows a statement waited 16 ms for each round while the cores stood idle.
A round's cost comes from its writers, so now only they lengthen it, up to 2N ms. Rounds without any pause were tried for a
lone client's single rows: 2.1 to 1.8 ms a statement on one node, and 4.3 to 3.2 on five. That did not seem worth a ledger
that runs flat out.

A fixed window of 200,000 unjudged rows held one node to 4.5 M rows/s, and 800,000 gave 6.4 M. 1.6 million once collapsed to
1 M rows/s, unexplained. So the window follows what the shards judged in the last 200 ms, up to four times the setting.

## Placement was quadratic

The first simulation of 600 nodes did not finish in 80 s. A profile put 96% of the time in the function that says whether
key shards are in place, which laid out the whole map afresh, and which the test called after every event. Both were fixed.
`sys.coverage` calls the same function.

## A cold cluster collapses under sudden load

With 204 nodes on 68 cores, starting 200 feeds and 30 readers at once stopped the ledger for 45 s. Each node opened about
250 links, and the link thread was its busiest by far (13.6 s of CPU, against 3 s for the ledger's). Writers saw their
holders lag and closed extents (111 times on one machine), each close and open is an entry, and the leader was sending
12,900 messages a second. Voters missed heartbeats, and leaders stepped down.

**A wrong guess.** I blamed TLS handshakes on the link thread, moved them to a thread of their own, and let a new link wait
20 s instead of 4 s before redialing (commit f295945). The next run was worse: two minutes, and the feeds gave up.
Handshakes took 6.6 s of that node's CPU and the link thread still took 16.9 s, while the machine's network tunnel took more
than any node. One run each cannot say that the change did harm, but it shows no gain, so it was reverted.

The same cluster, once warm and without active readers, held the rate after 15 s, and passed the promise check while the
leader and three more nodes were killed (both on f295945). So the steady state works and the way into it does not. The same
showed with 68 nodes on 68 cores, where compilers were the largest user of CPU.

`cold-start.md` has the causes and what was done about them.

## 120 and 240 nodes

Eight nodes of 2 GB to each machine of 8 cores, 5 copies, TLS, the workload's readers, straight from a cold start.

| Commit | Nodes | Offered | Result |
|---|---|---|---|
| 5bd9fbd | 120 | 300,000 rows/s | Held in the last quarter, after 50 s in which the poll showed nothing new for 5 to 10 s at a time. R3 p99 1.6 s, R4 80 ms. |
| 5bd9fbd | 240, half a core each | 600,000 | **Collapsed.** 1,008 extents closed for lag, 245 false downs, two changes of leader; the feeds gave up after 100 s. Not repeated. |
| 4cac4cf | 120 | 300,000 | Held in the last quarter. Over the whole run, acknowledgements took up to 18 s, and the poll saw rows up to 22 s later. |
| 4cac4cf | 120 | 300,000, for 40 s | 9.6 s and 25 s. The watermark was never over 1.1 s old in samples 2 s apart. |

The last run showed that the rows were covered, and that the polling query itself was slow: the machines were saturated for
35 s, with a third of the time in the compilers. Relays then gave up on all their holders at 600 ms, so each scan was done
twice. They now cut off only stragglers. That change has run on 600 nodes, but not on these 120.

## 600 nodes

Commit 4cac4cf, 75 machines. One node of the 600 did not start, because the launcher took a JVM warning for the path of
java; it was started by hand, and the launcher is fixed. Then 60 s at 500,000 rows/s with 100 active readers, as a warm-up,
which is also the only healthy run with figures. Then 900 million rows at 1.5 M rows/s, with the promise check beside it.
The leader was killed after 480 s, and three more nodes after 510 s, one of them the largest feed's.

Statements were of up to 200,000 rows. The largest feed sends 255,000 rows/s, one statement at a time, and an
acknowledgement takes about 350 ms at this size, so the default 50,000 could not have kept up.

Until the kills, every 5 s sample after the first was between 1.31 and 1.67 M rows/s. After them, the half of the feeds
without the largest stayed within 3 s of due. The other half did not: 88% of its rows were within 5 s, and the worst 10 s. In
the same minute the 8 GB disks of four machines filled, and 15 extents were closed for it. A writer keeps to one holder set,
so the largest feeds' holders get many times the mean, and balancing at 32 MB/s had not caught up. Which of the two
events made the feed late is not known. Reports' p99 rose to 3.4 to 6.5 s in that quarter, also untraced.

Look-ups take 31 ms at the median, against 5 to 9 on five nodes. With 600 nodes and 36 look-ups a second, nearly every one is
a node's first word with that shard and that holder, and so pays for two TLS handshakes. That is the likely cost, not a traced
one. Sending small requests along the shuffle's grid, whose links are always open, is the next thing to try.

**A wasted run.** A second cluster of 600, on d72ddbc, was to give healthy figures and compare 5 copies with 3. All nodes
started and settled within 20 s, and after the same warm-up it took 1.42 to 1.60 M rows/s in each tenth of 165 million rows. Then
my own time limit on the benchmark ended it while it printed, the waits and the verdict on its answers were lost, and the run
with 3 copies never began. In that cluster's warm-up, the poll saw rows up to 5.7 s after their acknowledgement.

## 600 nodes again, for 0.3.0

Three changes answered the three misses above, and were tried only in the simulator (`simulate scale --kills 4`) before this run.

| The miss | The change |
|---|---|
| Look-ups paid for handshakes | They travel along the shuffle's grid, whose links are kept open. A hop costs less than a handshake, and a node keeps 144 links instead of up to 1,800. |
| Reports were slow after kills | A relay serves its own column, does not wait for holders that seem down, and what it leaves out goes to other holders and not to the same slow ones. |
| The largest feeds filled their holders | A writer whose holders have half as many rows again as the mean takes another existing group. No new holder set arises. |

Commit b481221, on 50 machines, so two thirds of a core a node where the last run had one. All 600 had joined 10 s after the first
query. Then four runs on the one cluster; `docs/operating/sizing.md` has the last three. The first, cold at 600,000 rows/s with 150 active
readers, had its latest row readable 1.5 s after the acknowledgement, where 0.2.0's had 5.1 and 5.7 s.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Healthy look-up, p50 and p99 ms | 45, 133, at a third of the rate | 12, 41 |
| With kills: look-up p99 ms | 107 | 149 |
| With kills: R2 and R3 p99 ms | 4,500 and 6,500 | 331 and 837 |
| With kills: the latest row after due | 10 s | 2.2 s |
| Median node's cores, with kills | 0.19 | 0.13 |

The runs are not alike: the new ones hold 84 and 150 million rows, against 900, and the kills fall in a quarter of 25 s, not 150 s.
That shorter quarter is the likely reason why the look-ups' p99 is worse: 0.8 s without a leader is 3% of it, and no read gets a watermark then. The
budget did not allow ten minutes again, so that the largest feed's disks stay even over such a run is shown only in the simulator.

The plan was to put the cost of five copies in CPU. Both runs kept 94 cores busy. The second had two thirds more copying, and the first
more compiling, and a third run with three copies would have been needed to tell.

## Does the rate grow with the machines?

Commit 4cac4cf, one node on each machine of 8 cores, 3 copies, 25 million rows and 8 feeds a node, unpaced, no readers.

| Machines | M rows/s, whole run | Last quarter | Median node's cores |
|---|---|---|---|
| 5, three clusters | 4.04, 3.22, 3.06 | 3.50, 2.87, 2.86 | 2.7, 2.5, 2.5 |
| 20, two clusters | 11.9, 9.5 | 10.4, 6.6 | 2.2, 1.5 |
| 60 | 23.1 | 21.0 | 2.1 |

Against the median of 5, that is 83% of linear at 20 (the mean of two) and 60% at 60. The 60 ran at 25 to 30 M rows/s from 20 s on,
which is about 75%; a run ends with its slowest feed, which costs the larger clusters more. No node was short of CPU. Each sent
about 130 MB/s through its tunnel, on 5 machines as on 60, while the share of copies and keys that stay on the writer's own node
falls from a fifth to a sixtieth. The network was the suspect.

Commit b481221, on machines of 2 cores, gave 2.1, 5.8 and 10.6 M rows/s on 5, 20 and 60. This time the machines' own CPU was sampled.

| Machines | Idle: least, median, most | What limits it |
|---|---|---|
| 5 | 4%, 21%, 23% | The slowest machine, which lost a fifth of its time to its host. The tunnel takes about as much CPU as the node. |
| 20 | 12%, 32%, 59% | Not clear. Every node has the same feeds and shards, whatever its speed. |
| 60 | 2%, 45%, 58% | The window: see [pipelined-rounds.md](pipelined-rounds.md). |

## On one machine

Commit d72ddbc, 18 cores, 15,000 rows/s; `docs/operating/sizing.md` has the command and the chart. 0.1.0 did not hold 100 nodes on 9 cores.

| Nodes | 5 | 25 | 100 | 200 |
|---|---|---|---|---|
| Leader: cores; messages in and out; kB out | 1.09; 3,390, 2,719; 1,185 | 0.67; 2,741, 2,429; 1,718 | 0.40; 1,791, 1,453; 1,409 | 0.20; 967, 769; 354 |
| Median node: the same | 0.77; 1,878, 2,051; 706 | 0.35; 1,638, 1,652; 288 | 0.12; 265, 255; 105 | 0.08; 267, 232; 46 |
| Acknowledged to readable: p99.9, and the worst of the whole run, ms | 253, 292 | 275, 516 | 582, 2,361 | 2,015, 4,428 |
| Look-up p99, and R2 p99, ms | 109, 112 | 92, 79 | 155, 253 | 579, 926 |

The leader's load falls with N, because rounds lengthen faster than they grow.

## The catalogue

A segment costs 50 bytes in a snapshot, as planned, but 255 on the heap after a snapshot is read, since each has its own
list of holders and a tree node. That is 10 MB at 40 billion rows and 105 MB at 400 billion, so holder lists need sharing
only for the larger. A read still lists every segment (1.3 ms and 20 ms when this was measured) instead of planning by holder set.
