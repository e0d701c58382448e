# The first reports on 45 machines

## The question

On 45 one-core machines at 300,000 rows/s, 0.5.0's first reports took up to 89 s, and under unpaced feeds the job that follows `_seq` was 23 s late.
What are those figures now, with the backlog at its usual bound again?

Forty nodes on one machine cannot say. They share cores, so a node that compiles or lags borrows from the others, and their links cost almost nothing.
45 is the size at which 0.5.0 was measured.

The first run raised a second question. A busy machine's one scan thread got a tenth of the core. Do more threads, or a higher rank, get the reports
and the tail through? The tunnel and the stolen time that compete with that thread exist only on those machines.

## What was seen

Each row is one run of the command in [Earlier runs](earlier-large-runs.md#the-first-reports-on-45-machines), on a new cluster, from f66ba17d. The last four had the same machines.
All checked answers were right. The five runs, and one that a mistake in the set-up spoiled, took 31 core-hours.

| Build | Paced: the worst report's p99, s | Unpaced: M rows/s | The tail's worst wait, s | p50 of R1, R2, R3 and R5, s |
|---|---|---|---|---|
| One thread, on machines that lost up to 46% of their time to others | 37 | 4.6 | **52** | 8.3, 9.0, 11, 39 |
| One thread | 6.4 | 5.3 | **29** | 10, 11, 9.8, 22 |
| **Up to four threads** | 14 | 4.4 | 2.9 | 1.1, 1.1, 1.0, 8.5 |
| Four, and at least 8 wide reads at once in place of 3 | 6.8 | 4.6 | 5.4 | 1.7, 3.9, 2.1, 16 |
| Four, ranked with the ledger and judging | 15 | 4.7 | 1.6 | 0.8, 1.0, 0.9, 8.7 |

So the starved tail had not been mended at all on separate machines, though 40 nodes on one machine showed it within 2 s.

Under the flood, the median machine's scan thread wanted the core 43% of the time, and had it 4.7%. Readers have a right to half of the cores, and `ReaderCores`
adds threads to get it, but it stopped at one for each core. The tail had a fifth of that thread, and each poll that is late has more rows to read.

## The choice

Up to four threads on a small machine. They keep promise 5 for the tail, and cut most reports' wait to a tenth. They cost the flood 18% of its rate.
They may also slow the first reports, since the compiler then gets less of the core: two runs of three took twice as long as with one thread. That was not traced.

Each thread needs 256 MB of heap. Without that rule, a one-core node of `256m`, with three clients of heavy queries beside 60,000 rows/s, refused 4 of 23 for a full heap.
With one thread it refused 4 of 67. With nine clients, in one run each, it was 17 of 31 against 9 of 26. A node of `2g` refused none either way.

The higher rank gave the tail more slack, but its load had four elections where the others had one or two. Clusters of hundreds needed the ledger to come
first, and could not be tried again. A wider line for wide reads lengthened every queue under the flood, as it did on [495 machines](whole-cluster.md).

## Not reached

The first reports should take 3 s, and take 14. Under the flood R5 still falls behind, since the readers ask for more of it than the slowest machines can scan.

Forty cold nodes of 1 GB that shared 17 cores, unpaced for a minute at 59d4c911, showed the tail every row within 4.7, 2.9 and 2.5 s. R3's median was 27, 7.5 and 13 s.
In the first of those runs, over half of the reports other than look-ups took more than 5 s.
On 32 cores, the same code showed the tail every row within 1.3, 1.1 and 1.1 s. R3's median was 3.5, 1.7 and 1.3 s, and the other reports' at most 0.7.
