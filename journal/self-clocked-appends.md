# Small appends wait for earlier ones

## The problem

With `ReportPacer` gone ([the scheduler](scheduler.md)), `SlowCoresTest.nodesThatAreShortOfProcessorTime…` failed: the watermark stood
for 3.2 s, against a limit of 3. It simulates 120 nodes whose cores are 12 to 36 times too slow.

The first guess was that reports now crowded out judging. Counting the busiest nodes' time by kind of message showed otherwise. Appends
and their answers took 41% of the core, keys 20%, and everything of the reports under 3%. The nodes were full already, and the pacer had
kept the test green by answering almost no report. Each write left as its own append, however many earlier ones were still unanswered.

## Options

Seeds 1 to 12 of that scenario, 10 s each. Each line is one change by itself.

| Option | Longest standstill, median and worst, s | Reports answered, of about 50 |
|---|---|---|
| 0.5.0, with the pacer | 1.2, 3.9 | 2 to 10 |
| No pacer | 1.35, 3.7 | 23 to 51 |
| Holders may turn scans down under strain too | 1.35, 3.3 | 17 to 50 |
| **At most two small appends under way for an extent** | 1.1, 1.4 | 42 to 54 |

Asking one relay at a time under strain was not built: it would be the pacer again, aimed at 3% of the load.

Full appends never wait, and do not count, so the last piece of a large statement pays no extra round trip. Two was chosen so that a
second write need not wait for the first. One was not tried.

## What else it changed

| Known bug | With this |
|---|---|
| A reader of the newest rows on slow cores | Gone: at most 2.5 s in six seeds |
| Cores 25 times too slow stop the watermark for 5 s | Still in four seeds of six |
| Repeated losses of keys do so | Still in six seeds of twelve |

The last two no longer showed with their tests' own seeds, which looked like a fix. Their tests now need eight seeds to pass.
