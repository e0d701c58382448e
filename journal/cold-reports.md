# A cold node's first reports

Three nodes of 1 GB restart with 20 million rows in 10,000 segments, and nothing in the page cache. At once 200 feeds send 15,000 rows a second, and 300 readers ask for reports.
All four shapes were [learnt](projections.md) within 7 s, but after 45 s none had been made, and every report but the look-up was that late. The compilers had 29% of the processor, and the scans 12%.

Unless it says otherwise, a figure here is from one run on four cores of a busy machine, where the same start took from 21 to 33 CPU-seconds.

## The compilers

The optimising compiler was never idle in the first minute, and its profile was flat: 990 methods, of which the dearest took 3%. Meanwhile all that waited for it ran with profiling, which is the slowest compiled form.

| Option, by itself | Both compilers in 30 s, CPU-s | A small statement's p50 at the end, ms | Outcome |
|---|---|---|---|
| None | 32 | 51 | |
| The quick compiler alone (25 s) | 8 | 56 | The cores were still full. Warm nodes would be far slower. |
| Thresholds for optimising 15 to 25 times higher | 18 | 82 | Methods stay longer in the profiling form. |
| **Profile only while the optimising compiler is idle, and ask every 65,536 calls** | 27 | 31 | **Kept** |
| The same, every 262,144 calls | 24 | 41 | No different on six cores |
| That, and the quick compiler sooner | 28 | 46 | |
| That, and the optimising compiler at nice 6 | 26 | 40 | Perhaps a gain, but a rank cannot be raised again |

On six cores, with five such clusters sharing a disk, the kept option took the optimising compiler from 45 to 48 CPU-s in 45 s to 25 to 29, in three runs each. By itself it did not make one report punctual.
A cold load of 25 million random keys ran at 724,000 rows a second with it and 640,000 without, in one pair.
**It costs the first scans on an idle node:** three of them took 10.4 and 10.6 CPU-s, against 8.7 and 9.4. Rarely called code also stays longer in the quick compiler's form. Warm nodes were not compared.

## The ahead-of-time cache, again

[Before](cold-start.md#the-ahead-of-time-cache-measured-and-not-used), the vector module kept it from storing linked classes and profiles. There is a way round: start without the module, and load it at its first use
through the JDK's internal `Modules.loadModule`. The training run must not load it at all, or the cache cannot be made.

Trained on this very workload, the 90 MB cache saved about 1 CPU-s of each node's start, and 1 of its sessions' first 25 s. The compilers took more in that time, 28 CPU-s against 24, since they began sooner, and no report came earlier.
A profile says what to compile, and the compiling is the cost. That does not pay for a training run in every build, so the rehearsal stays. It now also makes and reads projections, which was not timed.

## What really stood in the way

The four projections need about 22 CPU-s of scans and 10 on their keeper. More scan threads were the first guess. With four a node the scans got 39 CPU-s, the collector 24, and still nothing was made.

| Found | Remedy | Gain |
|---|---|---|
| The scrubber starts 20 s after a node. It took 0.16 cores, a third of what the scans got, and read past the page cache. | After each file it rests ten times as long as that took, out of the rest between passes. | With it off, R1 was served by the last quarter in one of three runs on six cores, and a second start held in the only one of five that did. |
| A scan that gave way was noted with the cost of its first page. Its kind then counted as quick, and 28 of them ran at once on one node. | An aggregate that is given up can only raise its kind's cost. | The collector took 20 CPU-s in 55 s, against 34. No report came earlier. |
| A statement that waited kept its last attempt, whose plan lists every segment: about 2 MB, which no budget counts. | It drops that. | Not seen by itself |
| A build waits for its keeper between pages. The one scan a node that gave way ran in those gaps, took the keeper's core, and was dropped half done: a third of all scanning. | None runs for 30 s after the first has proved slow. | With the next two, three projections were made after 30 s, against over 48. |
| A turn of groups ended by the clock, so a thread with a fifth of a core sent the common groups five times as often. | Up to 32 nodes it ends by processor time, or after 1.5 s. | Not separated |
| The fourth projection waited until one of three was made. | Four at once, as there are threads for them. | Not separated |

**The wait of 30 s was taken out again.** A report that would have taken 4 s could wait that long if its projection took minutes, and no query may wait for one. It did not reach the aim either.
Commit 86dc4f65 has it, and the figures on six cores below are with it. Commit 05084fb3 has those that wait look again for their projection.

Opening the segments was not the trouble: 10,000 cold ones take 1.6 to 2.1 CPU-s. Asking the kernel to read a small file whole as it is opened made that 2.4 to 2.7, and was dropped.

## On six idle cores

Two such clusters ran side by side, of which one had `ingest.rightOfWay=0`. That made no difference. The aim was a p99 under 1 s in the last quarter, which begins at 34 s, and **it was missed**.

| First start | R1, R2 and R5 waited up to, s | R3, s | The last quarter's p99 of the first three |
|---|---|---|---|
| Before | Over 45 | Over 45 | 45 s |
| Two runs | 33; 33 | 39; 41 | 33 s |
| Two more | 28; 24 | 35; 34 | 60 ms; 39 ms |

A second cold start on the same folders was held both times. Its worst p99 was 1.1 s, and 0.2 s in the last quarter.

Two later runs, on a busier host, served R3 after 34 and 38 s. With four scan threads a node it took 35 and 39 s.

Equal queries share one run, so when all of a report's readers stood back, nobody asked the keepers any more, and they slept out the 30 s. That may explain the figures of 34 and 35 s.
Now one statement of each kind looks again twice a second. That was not timed by itself.

## Raising the builds' rank: reverted

The cores are full throughout, and the builds' threads get about a third of them. The commit "Give builds a larger share of full cores" ran their scans and sorts at nice -7, which takes root.
On four cores, R2 and R5 were then served after 27 s against 32, in one pair. But the compiler got less, so the same scans took 27 CPU-s against 22.

On six cores it was timed only together with that looking again, and with longer turns and shorter pieces for builds. In four runs of four only R1 was made by 45 s, and the collector took 24 to 34 CPU-s.
Which of the three did that was not traced. One read for all of a table's new projections [came later](projection-builds.md).
