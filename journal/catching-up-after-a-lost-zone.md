# Catching up after a lost zone

[On 431 machines](climbing-to-full-size.md) the leader's zone was cut off for 25 s. Only 48% of rows were in time, and the heaviest feed fell 42 s behind, while 61% of the cores idled.

## What that run's logs show

| Seconds after the cut | What happened |
|---|---|
| 1 to 2 | The others found the zone silent. |
| 2.6 to 3.8 | The election. The winner had no idle time, and took a feed besides. |
| 4.7 to 6.4 | It entered the marks four times, since each commit took longer than it waited. |
| 8 | The watermark moved again. The next three spans of 5 s had 0.15, 0.49 and 1.9 million rows a second. |
| 25 to 30 | The zone came back. The leader's beats were late, so it lost the lead, and the watermark stood again. |

Over 20 s of that, the heavy writers' appends were durable in 0.1 to 0.3 s, and numbered in 1.5 to 3 s. But their rows had first queued for 1 to 8.5 s, in front of the writers' own windows.
A window shrank to what the standstill's first statement had had under way, divided by the standstill's seconds, and then doubled with each round of 2 s. A feed that had moved to another node began at the least window.
That fits the rates above. It was worked out from the code and the meters, and no run repeated it.

## What the simulator shows

`LateFeedsTest` has 40 nodes, of which the slowest are three times as slow as the others, and full. Each half second was traced with the busiest node's time by kind of message, all handshakes, and the worst writer's extents.
The figure is a seed's longest wait for an acknowledgement. Any change of order moves one seed by a second or more, so a mean of 20 moves by about 0.2 s. The changes were added in this order.

| Cause | Change | Seeds | Mean, s | Worst, s |
|---|---|---|---|---|
| | Before | 12 | 5.3 | 8.7 |
| The heaviest writer sent each append five times | Chains from 16 kB on | 12 | 4.7 | 7.9 |
| A feed that was behind got one extent through in each round. All nodes opened links for the loss of a second zone, in the same second. Small appends took half of a slow holder's core. | Longer extents for late rows; no such links in an outage; appends further apart when rounds are late | 16 | 4.7 | 7.9 |
| Slow nodes found the zone silent up to 1.5 s after the others, and writers took a busy holder for a suspect | A neighbour's word shortens the wait. A holder in a silent zone is left at once, and a busy one later. | 20 | 4.4 | 10.7 |
| The corner that should stand in had become the leader, so the next took seven handshakes at once. An append that was given up was still sent again. | Links to two stand-ins below 100 nodes; such appends are cancelled | 20 | 3.7 to 4.1 | 6.3 to 9.9 |
| **A holder's answer to a chain was lost at a corner in the zone.** The writer waited 4 s, and then did without chains for 10 s. **Other calls to the zone waited for their timeouts.** | Those answers are calls. Calls to a silent zone fail. Only a chain that falls silent causes a rest. | 32 | 3.5 | 4.9 to 5.2 |
| The stand-in for a lost holder was of the same zone. Freezing took seconds of the slowest cores. The window, as above. | Both wait for the zone's verdict, or its first 8 to 16 s. The window narrows by half at most for each flight, and widens up to fourfold after a long round. | 40 | 3.6 | 5.5 |
| | Chains from 8 kB on only for a writer whose timers are late, and else from 128 kB as before | 32 | 3.6 | 5.1 |

The last two rows gain nothing that this model can tell from chance. The window never binds in it, since its rows are a hundredth.

On real nodes, `winnow promises` cut off, paused and destroyed a zone of 18 with `judge.directNodes=4`, and found no broken promise. The first two stood for 2.0 and 2.1 s, each with an election.
On four cores, three runs each, the slowest write took 0.11 to 0.17 s as two of five nodes returned together, and 0.15 to 0.21 s as three nodes grew to nine.

## On 200 machines

The leader's zone was cut off for 25 s at 1.5 million rows a second, once for each build. **That shows no gain in rows that were in time.**

| | Rows in time | The watermark stood | Acknowledged, p50 and p99 | The heaviest feed |
|---|---|---|---|---|
| e87d3d56 | 77.5% | 3.5 s | 0.75 and 4.6 s | Its node was outside the zone. It fell 8.5 s behind, and caught up. |
| da144dd1, with these changes | 75.6% | 2.0 s | 0.77 and 14.3 s | Its node was lost. On another it fell 16 s behind, and stayed 14 s behind to the end. |

That feed has a sixth of all rows, so the p99 is its own. The runs lost different zones, and only the second made it move. By the end, the next feeds were 1.5 s behind, so it was held up by its own node and not by the rounds.
In an earlier step that machine had been only 14 to 50% idle with an eightieth of those rows, and its host took a quarter of its core. The feed's first node was about 40% busy. So it probably had no time to catch up.
No meters were kept for the cut itself, so this is not proved, and a worsening is not ruled out. The changes were kept. Nothing moves a feed off a node that cannot carry it.

## What failed

| Tried | Result |
|---|---|
| No limit on a writer's window or its appends | The same waits |
| Chains from 16 kB on for all | No better on average. A chain through several slow holders can take 4 s. |
| Extents of up to four times the rows | 4.0 s against 3.7 for twice, since their freezing then stops a slow holder for a second |

## Costs, and what is left

- In a cluster of over 16 nodes whose rows are numbered late, a small statement may wait up to 400 ms longer for its append.
- Under overload, a large cluster's window needs a few rounds to narrow, where it needed one. A flood's extents may have twice the rows, within `extent.bytes`.
- Each holder of a chain that is no neighbour of its writer gets one small answer more. Below 100 nodes, each keeps about seven more links.
- A zone whose link stalls for half a second now also fails the calls to it, as a broken link does.
- **Two of those 32 seeds still take 5.1 s.** In such seeds a heavy writer or its holder is among the slowest nodes, and has no idle time before the cut either. It is also a corner, and nothing takes that duty from a node that is merely full.
- **The burst is not mended.** On the 431 machines it asked for half of all cores, of machines whose speeds differ twofold, with compilers at work. Every round needs nearly all of them. In the simulator, four seeds still wait 7.8 to 9.7 s.
- The slow leader, and the second election, are not touched by this.
