# A following job fell far behind on overloaded cores

No answer was wrong, and no release had it. On an idle machine, with `taskset -c 0-3 ./winnow bench --seconds 60`, acknowledged to readable had a p50 of 12 to 20 s on aff469f5, and of 0.4 to 1.4 s on 0.7.0.
Neither holds that rate on four cores. With `learn.diskPercent=0` it was 0.5 to 0.7 s.

## The cause

Samples, builds and catching up asked the holders at high priority. That was meant to put them ahead of the slow reports that they replace. It put them ahead of every other query too: all of those shared a ninth of the time.

Each page was logged on its coordinator and its holder. The benchmark's poll hardly waited for a turn, and no projection answered it. It waited in the holders' queue of steps.
Each node had one scan thread, which got about a fifteenth of a core. In 40 s, projection work took 9.3 of the 12.9 CPU-s that all scans got, and the poll 0.5.
A page of the poll got 20 to 120 ms of processor time in about 1.5 s before the first projection was learnt, and then about 10 ms in 2 to 4 s. Each slow poll left the next more rows.

The first suspects were wrong: the line of slow scans from ce4e758c, and the room for pages that steps share with followers. No page of the poll met that line, and none waited over 0.14 s for room.

## Options

One run each, with the logging. Other work kept the machine's other cores busy, so that 0.7.0 was slow too.

| Long projection work | The slow scans that it replaces | Acknowledged to readable: p50 and worst, s |
|---|---|---|
| High, as before | Normal | 19.1, 51 |
| Normal | Normal | 14.1, 25 |
| **Normal** | **One lower** | 6.0, 20 |
| None is learnt | | 12.1, 25 |
| 0.7.0 | | 9.2, 19 |

Normal priority alone adds the builds' kinds to those of the reports, and leaves the builds no lead. Low priority [had failed before](../projections.md#the-first-seconds).
Raising small reads to high priority was not built: any role's followers would then rank with those that an admin has put first.

**The rule: making a projection takes its time from the scans that it replaces, and from no other query.** Its sample and all long steps run at normal priority. The large reads that already gave way, once one had taken 3 s, now also ask for each page one priority lower.
So a build still gets eight times what they get. Shared steps stay high, since they are short and readers wait for them. `ProjectionPriorityTest` looks at the priority of each request.

The lower priority travels as a setting of its own, so `current_setting` on a holder is unchanged. A holder of 0.7.0 never gets it, since nothing is made until the upgrade is finalized.

## Figures

The same command, three times each and in turn, on the same busy machine. Every answer was right.

| Seconds | 0.7.0 | Before | After |
|---|---|---|---|
| Acknowledged to readable, p50 | 13.7, 4.3, 1.7 | 32.7, 15.4, 16.8 | 4.7, 3.3, 4.3 |
| The worst | 24.9, 17.0, 11.5 | 59.0, 31.7, 40.3 | 19.0, 16.6, 14.8 |
| Watermark still | 3.9, 3.2, 3.6 | 9.9, 4.1, 2.7 | 3.0, 2.8, 2.7 |
| R1, p50 | 13.9, 10.8, 5.1 | 22.6, 0.04, 17.7 | 10.4, 31.8, 28.8 |
| R1, p99 | 38.9, 21.2, 12.1 | 53.0, 49.4, 46.0 | 50.3, 47.0, 46.7 |
| Thousand rows/s | 249, 250, 263 | 209, 173, 276 | 253, 250, 258 |

Reports still get their projections. The case of 10,000 segments ran once each, on four cores with 10 million rows and 10,000 rows/s:

| | All four made after, s | Worst p99 of a report in the last quarter, ms | Acknowledged to readable, worst, s |
|---|---|---|---|
| Before | 25 | 205 | 2.1 |
| After | 27 | 182 | 1.4 |

## The worst lag

A tester (a model) ran the same command three times in turn with c6ed313f, on four cores of a busy machine. The poll's worst wait was still 31, 28 and 14 s against 13, 15 and 11, in the first 45 s of cold nodes. Without reports it was 2.5 s.
A follower was one kind among all reports and builds, and each slow poll leaves the next more rows.

**Now a priority's followers have a level of their own in the holders' queue, with that priority's weight.** Reports keep half, however many follow. A follower is a query with a lower bound on `_seq`. The cache's and the projections' reads of new rows are not.
`FairQueueTest` counts both shares, and `ProjectionPriorityTest` shows who is one.

| Acknowledged to readable at worst, s, on four quieter cores | Runs in turn |
|---|---|
| c6ed313f | 5.9, 3.2, 3.4 |
| Before | 8.4 |
| After | 2.0, 1.0, 2.5 |

The first runs took 45 s, and the others 60. The last two of this build also had other work on projections.

That was not enough on 200 machines that reports overloaded: the poll lagged by 12 to 19 s while look-ups took 50 ms. Six holders had 48 to 69 reads under way, where the median had none.
A busy thread of the scans' rank got 7% of such a core. By estimate three polls of the heaviest feed need as much, and beside the projections' steps a follower's share is a tenth.
So **in a large cluster, a follower's reads of up to 2 million rows have threads of their own.** The first has the rank of the links. Any role's followers can thus take a thread's share from high priority, so those of low priority are left out.
`FollowerThreadsTest` stalls the scans' threads. The gain was reasoned: three pinned nodes had a worst wait under 0.5 s with and without it.

## What is left

**R1 is still slower than in 0.7.0 on cores so overloaded.** Its scan gives way while its projection is made. Then all three keepers are raced, and each catches up by itself, so the holders read the new rows three times. The cache read them once.
One part of the wait is mended: all reports that gave way on a node shared one turn, so a short scan waited behind long ones of other kinds. Each kind now has its own, as far as memory allows, and `TicketTest.aReportThatGivesWayWaitsForNoOtherReport` shows it. Holders serve them all one priority lower, so the making keeps its share. No test shows the figure, which needs real overload.

**The other reports get their projections later there.** When the runs of 60 s ended, all R2s were still waiting, and in 0.7.0 most. Before the change nearly all had been answered, though late, and in two runs that lasted 10 and 22 s longer.
In one run of 120 s, on a quieter machine, the late reports began to clear after about 60 s, and no R1, R2 or R5 was waiting at the end. Acknowledged to readable had a p50 of 0.4 s there, and was 9.9 s at worst.

The idle machine and the rush on 32 cores were not timed again.
