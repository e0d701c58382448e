# A tenth of the cluster, with the hardest keys

## The question

Every earlier run on many machines used `venue` keys, which rise and so skip the index's search, and none capped the page cache.
Does a node that has its full share of `random` keys, about 330 million, still serve feeds and readers within 2 GB, page cache
included, through each fault? And what caps the unpaced rate when no node's core is full?

One machine cannot say. The rows take over a terabyte, a cluster works differently above 32 nodes, and nodes that share cores
and a disk hide which of them sets the pace. Sixty machines is the smallest cluster that has both the overlay and, at a tenth of
the rates, the full size's load on each node.

A smaller question comes first, for six machines and a few minutes: do the memory cap, the disks and TLS work there, and what
does a load machine spend on each row?

## Six machines

Five nodes, 3 copies, 40 million rows, 0.6 core-hours. The cap and TLS worked. A copy of a row took 59 bytes with its key, so 4 billion would just fit.
The cold step began during the nodes' rehearsal, and did not hold 15,000 rows/s.

## Sixty machines

Commit 093f98d8, one run of 54 minutes with two load machines of four cores: 61 core-hours. [Earlier runs](earlier-large-runs.md) has the steps' figures.
The zone was cut before a machine was destroyed, since a replacement takes six minutes to settle. Two more runs of the main job are not in that table:

- One minute, with 15 uncached reports added to explain them: 3 of 123 reports other than look-ups were late.
- 1.5 M rows/s from the skewed feeds for 20 s, so 255,000 on one pipelined connection: every row was readable within 2.8 s of due, and two reports were late.

### What caps the unpaced rate

The machines are full, though the node's own process shows half a core. These are medians of the machines, in percent of the core.

| Rows in the table | M rows/s | Node | Its judging thread | Tunnel and kernel | Taken by the host | Idle (least, most) | Disk reads a second |
|---|---|---|---|---|---|---|---|
| 0.3 billion | 4.75 | 49 | 11 | 27 | 12 | 11 (0, 28) | 1,400 |
| 3.6 billion | 4.0 | 47 | 20 | 22 | 10 | 21 (0, 37) | 5,300 |

Each row put 360 bytes on the links. Nine of 15 stacks of writers were waiting for their rows to be acknowledged. The load machines were half idle,
at 0.8 µs a row. So the next things to try are `freeze.ownBuilds` and `judge.copies`, which save bytes.

Key copies on the fullest machines fell behind, and the leader moved ranges off them and back, with up to 21 learners at once.
That ended by itself, and the rate showed no dip.

### Why the readers were late

The median machine was 43% idle in the main job. The leader, which below 100 nodes also holds data, was 1% idle, and its scan thread
ran for 4% of the time and waited for the core for 73%. After an election the next leader was as full. An uncached R3 cost 6 to 9 CPU-seconds over
60 nodes, yet took 3 to 11 s, in 26 to 48 pages. No such node was marked as lagging; the one that was slowed on purpose was, within 6 s.

A holder's turn ends after 500 ms by the clock. So a starved holder answers in time with little done, is never raced, and is asked for the rest.
That is the likely cause, from the code and the counts of pages. It was not traced request by request. A starved relay may add to it.

`Relief` now gives the rest to holders that have finished. On 40 simulated nodes, with one holder that reads one extent in a turn, a count
went from 20 s to under 1.5 s. It has not run on separate machines, and what it costs in page cache, by reading segments away from home, is not measured.

### Still open

- Feed 0 was over 5 s behind before the zone was cut. Its node, on one of the slowest machines, had restarted two minutes earlier.
- A day's report examined 480 million rows in 2,500 segments to find its 50 million.
- Counting the differing resends among 25 million took over 60 s.
- Repair brought one disk down to 882 MiB free, and some copies were refused as `disk is full`.

## What this says of 600 machines

| | Estimate |
|---|---|
| Load | 41 M rows/s if the rate grew in line, which is 16 minutes. At the 14.9 M last seen on 600, 45 minutes. |
| Other steps | About 27 minutes with the start, if nothing waits for the destroyed machine's replacement |
| Load machines | 24 cores at 30 M rows/s, and one each for the generator's sweep of about 7,000 core-seconds: six of eight cores |
| Disk | 354 million rows on each of 565 workers, at 32 to 47 bytes: 11 to 17 GB. Here the fullest had 1.07 times the median. |
| Readers | Each node gets ten times the reports, each with as many rows for it as here. Uncached, R2 and R3 would need about 400 cores, so they depend on the cache. |
