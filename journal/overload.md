# Overload in a large cluster

## The problem

0.3.0 collapsed on 600 one-core machines, with no fault injected: Raft went through 76 terms in a dozen minutes, and a voter held
1,065 links. The same machines held 1.5 M rows/s at 0.14 cores a node with even feeds and no readers, so capacity was not the limit.
Each earlier failure had been met with one more throttle or a longer timeout.

## What was wrong

Found by reading the code, and then by the runs below. The first five were not traced on 0.3.0 itself.

| Cause | Remedy |
|---|---|
| The founder was the leader, a holder, a shard, and the writer of the heaviest feed. One thread served all its links. | `Seating` spares voters and relays, and the founder gives up its vote. The ledger, the rows and the queries have a link thread each. |
| A node that missed its relay for 450 ms dialed a random voter on every beat. The leader pinged everyone who was late. | A node turns to its own column. The leader pings two members a beat, those with broken links first. |
| Every retry, probe and hedge could dial any node. | `Overlay` carries them over open links. Three √N structures became one. |
| Any timeout made a suspect, and a suspected leader was replaced after 150 ms. | `Patience`, and `isBroken` apart from `suspects`. |
| 3,000 shard copies each asked holders for what was late. | The next holder sends the slice again, once for all. |
| The window was at least 200,000 keys a node: 6 M rows on 150 nodes, or 20 s of their work. | `Window` holds what was judged in 1.5 s. |
| A write that had waited 8 s for its number failed, and was sent again. | It waits while the ledger numbers others. |
| **The poll stalled** because its coordinator expected 2 MB from each holder for any GROUP BY over many rows, and queued it behind reports. The later it was, the more rows it had. | `PageSizes`, and memory and threads of their own for reads of the newest rows. |
| All readers ended in the queue of the slowest holder. | `Offers`, and one node for each group. |
| Reports took half of the processor under overload, most of it to carry and merge pages. | `ReportPacer`. |

## On one machine

`winnow bench overload`: 150 nodes of 256m, cold, 3,000 readers, 5 M rows/s offered for 70 s. Other work shared the machine, so the
nodes had 14 to 22 cores. Each line is one run and adds to the one before. That order is the only evidence of what each change gains by itself.

| Change | Elections | Longest standstill | Rows/s | Notes |
|---|---|---|---|---|
| 0.3.0, at 1.5 M rows/s on 24 cores | 7 | 9.6 s | 178,000 | |
| The overlay for keys and reports, patience in links, the window | 6 | 19 s | 57,000 | Ratis's own timers still deposed leaders. 15 M rows were sent again. |
| Reads on the overlay; ranks of 6 and 10; slower beats | 4 | 82 s | 32,000 | **Worse.** The link thread kept its rank and did the queries' work. 48 M rows were sent again. |
| Ratis's timers off; spared nodes; a bulk thread; offers; ranks of 3 and 6 | 0 | 7.3 s | about 65,000 | Stopped early. The poll stood for 90 s. |
| Page sizes; writes wait their turn; the rehearsal; chains; tail threads | 0 | 9.8 s | about 150,000 | Stopped early. Half of the rows were resends, after the feeds' own 30 s timeout. |
| Probes only for stragglers; reports ranked 11 | 0 | 4.3 s while rows flowed | 133,000 | 43 s at the end, while the poll hung. |
| Small pages skip the queue; waiting for pages does not count as computing | 0 | 11 s | about 200,000 | Stopped early. The poll still hung. |
| Memory of their own for tails; pacing when the node's timers are late | 0 | 3.2 s | about 240,000 | Stopped early. The poll flowed. The pacing never began: ranks keep the timers punctual. |
| Pacing when rounds are slow | 0 | 3.0 s | about 1,050,000 | Stopped early, since 5 M was no longer ten times that. |
| The same, 20 M rows/s offered | 0 | 4.2 s | 780,000 | No node marked down, no row sent again. |

After the last of those, the same nodes did not hold 780,000 rows/s paced (37% in time), so their best held rate is lower than their
rate under overload. In that paced step the watermark stood for 7.7 s near its end, which is not explained. The run's final check
of the reports was refused for memory (`53200`), so only its 711 look-ups and running totals were checked.

## On 100 one-core machines

| Code | Load | Result |
|---|---|---|
| Ranks of 6 and 10, no sparing | 1.5 M rows/s | One election. On saturated machines the lowered threads starved: acknowledgements took 60 s. |
| Ranks of 3 and 6, sparing, offers, the rehearsal | 750,000, skew 1.3 | No election, standstill 1.2 s. The poll was up to 37 s late. The heaviest writer sent 30 MB/s and was saturated. |
| The same, traced | 600,000 | The poll waited 1.5 to 2 s a turn on the heaviest feed's holders, behind R2 and R3. |
| Tail threads, chains | 750,000, skew 1.35 | The poll at most 2.5 s late. The heaviest feed got only about 90,000 rows/s through its one connection. |

On the idle cluster, one connection that awaits each COPY carried 203,000 to 239,000 rows/s: making, sending, parsing, copying and
numbering follow each other. The workload's heaviest feed needs 255,000, so the runs on 600 machines split feeds of over 2.5% of the
rows over several connections to the same node. That is easier than one connection, and each node's load is the same. What chains gain
by themselves was not separated from that limit; by arithmetic they cut the writer's bytes out to a fifth.

## On 600 one-core machines

Three zones, TLS, 5 copies, three load machines, both runs from empty folders with no ramp. `docs/operating/sizing.md` has the command, and
the first run's figures. Joining took 37 and 58 s; in the first, no node was marked down on the way.

| Run | Readable within 5 s of due | Late rows | Standstill | Elections without a fault |
|---|---|---|---|---|
| 15 s of rehearsal, load 35 s after settling | **99.43%: not held** | All in the first half minute | 1.1 s | 0 |
| 40 s of rehearsal, with the cipher; load 60 s after settling | Not held before any fault: about 94% after 50 s | The same, and about twice as many | 1.0 s | 0 |

The three load machines' late rows stood about 3 : 2 : 2, as their shares of the heaviest feed's connections did, so it is probably
that feed alone. Its node had 6 to 12% idle: 35% went to the node, 15 to 18% to the host, and the rest to the network's tunnel. With
so little to spare, a few seconds lost at the start take half a minute to make up. **The longer rehearsal did not help that feed.** It
is kept because the worst wait from acknowledged to readable in the first minute fell from 2.5 s to 1.2 to 1.8 s, in one run each.
Next to try: take the relay's work off a node with a heavy feed, and trace that node's first seconds.

In the first run some reports took up to 85 s. The likely cause is that cold rounds set off the pacing, whose rests outlast the strain.

The second run then had two faults at full rate:

| Fault | Result |
|---|---|
| The leader killed | The watermark stood for 1.2 s, and no row was late. |
| One zone cut off for 60 s | **Not held.** No further election, and all 200 nodes came back. The watermark gained 96 M rows in the 70 s from the cut, of 105 M offered. The poll had no news for 83 s, and the observer saw a standstill of 23 s, but both were connected to nodes of that zone, so neither figure is the cluster's. Acknowledgements took up to 59 s, and some feed was still 45 s behind two minutes later. |

Its 23,858 checked answers were right. Both runs were stopped in their last checks; the second was then counting the resends that
differ, which had taken over 100 s. Unpaced even feeds were not tried.

## The heaviest feed

The late rows above were blamed on a full core. A trace on 100 one-core machines, with one feed of 255,000 rows/s on one connection,
showed a node that was 56 to 70% idle. Bytes at its network card, every 100 ms, gave the cycle of one COPY of 400,000 rows: 0.7 s
of receiving, and then 1.3 s in which the appends left in three bursts, a round trip apart. One run each, on different machines:

| Change, by itself | That connection, rows/s |
|---|---|
| Before | about 150,000 |
| The founder is no relay | included above; its own share was not separated |
| [Credit](flow-control.md) in place of a slow start for each statement, and 16 pieces in flight | about 155,000. **No gain:** the next throttle took over. |
| The writer admits a burst whole. Its window had been what it numbered in the last half second, which for a feed that pauses to receive is nothing. | about 275,000, and the rate was held |

### On 600 machines again

Commit 5a5fb880, both from empty folders on the same machines. `docs/operating/sizing.md` has the second run's command and figures.

| Connections | Result |
|---|---|
| One for each feed | The heaviest feed was 3.3 s late after 5 s, 6.4 s after 25 and 4.3 s after 40, and no other feed was seen late. **Not held**, and stopped there. |
| `--connection-share 0.025` | **Held:** 99.969%, no election. Unpaced, 4.77 M rows/s in Zipf proportions and 14.9 M from even feeds. |

The second run ended with a zone cut off for good. Its 200 nodes were marked down in one second, the watermark stood for 5.4 s, and
90 to 92% of the 90 s of rows were in time. The benchmark then hung before its last checks, probably asking the 200 for their meters.

## A zone is cut off

Each of a zone's members had to miss a ping, at two pings a beat, or be silent for 8 s. Overload does not keep to a zone's bounds, so
the leader now marks a zone down at once when none of it is heard for 1.2 s. A new relay adopts its row without waiting to be found. Asking the kernel instead (`TCP_USER_TIMEOUT`) would also catch a
single silent machine, but needs a native transport, and was not built.

| 100 machines, 300,000 rows/s, one run each | Marked down after | Longest standstill | Latest row |
|---|---|---|---|
| Before | 6 to 9 s | 11.3 s | 16 s |
| The zone rule and the relay, with the leader in that zone | 1.5 s after the election | 4.3 s | 11 s, for a feed that was near its limit |
| Also the two changes below, with the leader elsewhere | | 2.4 s | 4.4 s: **held** |

The promise check then saw stalls of 11 to 15 s when the leader was in the zone. The round that spanned the election raised the time
after which keys count as overdue to 3.6 s, and the next round's keys were sent again only after 3.6 and 10.8 s. Now one slow round
does not raise it (alone: 2.4 to 4.7 s in six faults), and uncovered rounds are sent again half a second after any node is marked down.

One destroyed machine of 70 cost a standstill of 3.8 s, and 8.4 s for the latest row, before those two changes.

## The gate on one machine, again

With credit and quick cuts the 150 nodes failed it once: the watermark stood for 6.8 s at the start, while other work shared the cores.
That run also showed three defects.

- The poll's first query says `_seq >= 0`, which did not count as a read of new rows. It was paced as a report, for 85 s.
- The benchmark's first row, in a table of its own, ended every node's rehearsal 6 s before the load. It now takes 100 rows.
- `_differs` leaked memory within its query, and then stood still on an idle cluster.

With the first two mended, and a larger share of the cores: no election, a standstill of 3.8 s, and 1,156,000 rows/s.

On the final code, with all 32 cores:

| Offered | Rows/s | Elections, and nodes marked down | Standstill | The poll's worst wait |
|---|---|---|---|---|
| 20 M, which was no longer ten times what they took | 2,151,000 | none | 2.0 s | 14.6 s |
| 30 M, stopped before its last checks | 2,243,000 | none | 3.0 s | 28.6 s |

The poll's waits were not traced. It gives a query up after 2 s and doubles that each time, and 2 + 4 + 8 and 2 + 4 + 8 + 16 fit. So it
probably abandons a query that would have ended, and asks again for more rows.

## Wrong guesses

- **Choosing the less busy of two corners.** A probe then took the other way than the scan, and vouched for a node whose way was paused. A node is now always reached the same way until that fails.
- **Learning the overdue time from any round.** After lost parcels each wait was twice the last: the promise check saw stalls of 18 to 57 s. It now learns at most 1.5 s.
- **Two slow rounds as the sign of strain.** One fault holds up both open rounds, and reads then took 3 to 7 s in the simulator. It takes three.
- **Dropping the probes' own patience** in favour of the retry budget broke a test of it, and did not help. It is back.
- **A report that took 945 ms behind a paused corner.** Not the cause: the probes' stretched timeout, a holder behind on the ledger, or
  a failed way that probing both corners would find. The request had gone to the corner just before it came under suspicion. From then
  on the routes left that corner out, so every probe went round it and vouched for the holder. An attempt now remembers its corners, and
  is asked of another holder when one of them falls silent.

## Not done

- The bound on a relay's page, and the two changes for lost keys, came after the runs on 600 machines. They have run on 100.
- The simulator's slow cores were never run against 0.3.0's design, and its Raft is a model, so it cannot show elections. On 120 nodes, a slowness of 8 gave a standstill of 0.7 s. At 25 it was 7.7 s, before writers stopped failing over slow holders.
