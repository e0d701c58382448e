# A full keeper hands its slices to the next

**The problem.** On 200 one-core machines that differ in speed by over 2x, with 3.1 billion rows, the median machine was 57 to 65% idle and one to three were not idle at all.
Those were slow machines that, besides an even share of judging and holding, were the first keeper of a slice. R2 and R3 ask all of 16 and 32 slices, so they took up to 4 s at the median and 30 s at worst,
against 0.15 to 0.3 s while no keeper was full. [The mark of lag](slow-machines.md) did not apply: their timers were on time, and a busy node beside busy peers is judged only by its disk.

## Options

| Option | Outcome |
|---|---|
| Each reader races a standby | Given up earlier: both keepers then step, which makes more work. |
| Mark the node as lagging, as a busy leader is | Not built. It closes extents, changes relays, and moves key ranges after two looks. Moving ranges was a quarter of a node's samples in one load. Keepers also ignore that mark among themselves, so the old first one would go on stepping. |
| Deal the slices by measured speed | Not built. It needs a measure of speed, and copies slices to new machines. |
| A mark of its own, which only orders nodes that have the data already | Chosen. It is one ledger entry and no new message, since the probes of lag carry each peer's load. [The manual](../docs/internals/slow-machines.md#full-nodes) has the rules. |

**Why half of the cores counts as full.** The machines with no idle time gave the process only 57 to 71%. The kernel, the tunnel and the host took the rest. The mean process had 27 to 28%.
The machine's idle time would be the better measure, but nodes that share a machine all have the same, and the JVM counts stolen time as idle.

**Slices that are being made stay.** Making one fills any node, and a spread build stops when its keeper is no longer first.

## What was measured

Only the simulator, so the gain on real machines is not known yet. Of 36 nodes, most 15 to 20% busy, one first keeper was 92% busy. It was marked between 6 and 8 s, and then took no more steps.
The slowest read in each 2 s fell from 134 to 170 ms before the mark to 84 to 91 ms from 10 s on. The node stayed 90% busy, since the simulator charges for messages and tasks, and not for a keeper's computing.
With nearly all nodes 75 to 98% busy, none was marked.

## Limits

- The mark has no degrees. With most nodes at 33%, two relays at about 60% were marked beside the keeper at 96%. One of them was its second keeper, so the third came first. If all three are full, the order is as dealt.
- A slice that fills any keeper goes round its three keepers, at gaps that grow from a minute to 16. More slices are the remedy for that.
- A node that is full from judging and holding alone stays full. New extents do not go round it. A stand-in makes another holder set, which every scan pays for, and heavy feeds that avoided its group would soon find no other that holds less than the mean.
- Scans, their relays and splitters follow the mark too: on 431 machines the fullest were holders and corners, with 11 to 13% in scans. Those three choices have no test of their own.
