# The whole cluster: 40 billion rows

## The question

Do 600 nodes of 2 GB, page cache included, hold 40 billion rows with five copies, and serve the feeds and 3,000 readers through each fault, with every answer right?

No smaller cluster can say. A report's fan-out, the ledger's size and the leader's work grow with the cluster, and only at this size do keys share a 64-bit hash.
The last run on 600 machines had 1.2 billion rows, no cap on the page cache, and unchecked reports.

The machines can be had for about 85 minutes, once. So three smaller questions come first, for 40 machines, the fewest with the overlay in whole holder groups:

- How fast does a machine load `venue` keys from one even feed, and does it pay to pipeline? The load must reach 31,000 rows/s for each worker to fit.
- How much disk does a row take?
- Does `Relief` end the late reports of [the tenth](tenth-with-random-keys.md)? Only separate machines differ in speed as those did.

## Forty machines

Commit b7a94225, 12 minutes, 9 core-hours. A worker loaded 130,000 rows/s, with or without a pipeline, since the benchmark never has fewer than 200 feeds.
A copy of a row took 32 bytes. So both time and disk would do.

`Relief` cut an uncached R3 to 2.3 to 2.8 s beside the feeds. In the two minutes after the load, 10 of 25 were still late, and in a later minute 1 of 11.
The leader, which holds data at this size, marked itself as lagging under the first load, and so did the next: three hand-overs, and 6.2 s until readable.

The tenth's report that "examined" ten times its rows is explained. Resends from all of history are outliers in every later segment, and a block
with one that matches counts as examined, though only that row is read.

## 495 machines

No more than 500 machines could be had. Five of eight cores made the load, and the other 495 took the whole workload, so each had a fifth more than planned.
They were held for 98 minutes: 865 core-hours. Seven were lost along the way, for reasons that they did not tell; one of them held no data.
Three were replaced. So few steps began with a whole cluster. [Earlier runs](earlier-large-runs.md) has the figures that stand.

### The load

Two statements in flight gave 30 M rows/s, and three 34. The last run's 14.9 M is about what 600 feeds of 50,000 rows give when each awaits 1.9 s.
The median machine was 33 to 43% idle. The leader was 2% idle, and the load machines' tunnels took 81% of a core, so either may have set the pace.

One load machine's probes of the nodes seem to have timed out. It cut its feeds' connections and sent 32 million rows again, and its last feeds ended up on one node.
They took nine minutes longer than the others. The winners were exact all the same. One holder group was later found with 1.5 times the mean.

### The readers collapsed

Alone, R5 took 0.4 s and 17 CPU-seconds, R2 0.4 s and 14, and R3 2.6 to 4.8 s and 55. With 300 active readers, one R3 and four R5 ended in five minutes.

Each coordinator runs only a few large queries, but there are 495 coordinators. So all 300 ran at once, each on every worker. The median machine
was 38% idle, and the slowest tenth full. Every read needs those as holders or relays. After 120 s the clients asked again elsewhere.
From the code, three more things make work out of slowness. None was traced request by request:

- An asker waited only 3 s for another node's equal result, and then made it too.
- The 22 relays' pages of R2 repeat the same 8,000 groups, and together pass the cache's 6 MB, so it was not kept.
- A relay that is short of memory drops pages, which are made again. A page of R3's sketch has up to 4 MB.

Each row below is five minutes of the main job, once. The first followed the load. The others followed a restart of all nodes, so compiling had to begin again.

| Build | Reports answered but look-ups | Of them R3, R5 | Rows within 5 s of due | Worst wait until readable | The queue ended |
|---|---|---|---|---|---|
| b7a94225 | 320 | 1, 4 | 87.8% | **12.6 s** | never |
| A: one line for each kind of wide read, 3 to 16 at once by their time; makers renew their claim; pages are merged for the cache | 1,773 | 203, 639 | 99.999% | 4.4 s | nearly, at 300 s |
| B: 3 to 48 at once by their processor time; small merges pass large ones | 371 | 15, 47 | 91.5% | **17.0 s** | never |
| **C: as A, with B's small merges** | 3,651 | 468, 1,412 | 98.8% | 3.6 s | at 230 s |

Unhindered, the readers would have asked about 7,000. The gains of A's three parts were not measured apart. A also ran beside more repair than C, so the
small merges may not be what doubled it. In C, acknowledgements were up to 15 s late; that was not traced.

The watermark never stood for over 1.1 s in these four, and the promise checker, on its own small table, found nothing. The long waits until readable
are those of the benchmark's poll, whose query was slow. To a job that follows `_seq` that is a broken promise all the same.

**B was a wrong guess.** Under A the median machine was 53% idle, and R5 took 3 to 9 s for 3 to 13 CPU-seconds, so it looked as if the line were too narrow. But the slowest
machines set the pace, and more reads at once only lengthen their queues. The clock tells of those, and processor time does not. B is in commit 18034045.
Once its caches were full, it ran 80 s with every report of the last quarter in time. The burst and the replay ran on it too.

**A, B and C could give a wrong answer.** Where merged pages passed 1.5 MB, some counted twice. A later reading found that, and `MergedPagesTest` now covers it.
R2's merged groups are smaller, and no checked answer was wrong.

### Still open

- R5 asks all 40,000 segments, nine times a second. That is about all that the cluster can do, so any fault starts a queue. Totals for each volume, or one scan for many accounts, would cut it.
- A cold R3 sends a sketch of 4 million counters from each holder, however few rows it has.
- Relays are chosen by place, not by speed, so nearly every read has a slow one.
- When the zone came back, the rate fell to a quarter for 15 s, which cost more than the cut.
- Repair filled one disk to the last megabyte, and that node took no rows for a while. Another had 944 MiB left at the end.

### Heavy queries before

These are from 70 such machines with 4.2 billion rows, each query alone and run once by `winnow bench heavy`:

| Query | Seconds |
|---|---|
| `max` of a time; the latest 100 rows by it | 0.09; 0.21 |
| One account and one side, all history | 0.46 |
| By day and side, all history | 1.5 |
| A full join by key of two sets of 50 M rows | 3.2 |
| R3 on 500 M rows; all its groups | 4.5; 9.1 |
| `count(DISTINCT key)` of 500 M rows | 16.5 |
| Counting the resends that differ, among 26 M, beside feeds | over 40 |
