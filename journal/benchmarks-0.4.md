# The benchmarks of 0.4.0

## The method

The aim was twice 0.3.0's held rate on one machine, cold, with `random` keys. The method was fixed before the last code: runs of 60 s
with default options, the two versions in turn, rates 0.25 M apart, three runs a rate, and a rate held if its median run is. A fresh
machine's first run is thrown away, since page faults make it slower whichever version it is.

**The aim was missed: 2.5 M against at least 1.5 M.** [The manual](../docs/benchmarks.md) has those runs, at bfe03fc9; its other figures
are of a7e6c293, which differs only in docs. 0.3.0 also held 1.25 M three times (2.2, 1.7 and 1.1 s late at worst). 0.3.0 at 1.75 M and
0.4.0 at 2.75 M were not run by this method. In shorter runs on busier hosts 0.3.0 held 1.5 M once in six.

## What limits it

| Limit | Evidence | State |
|---|---|---|
| Reports on a table whose only day is still in logs | Scans took 8 to 11 cores for the first 10 s, and 2 later. Without reports, 3 M was held. | Scans are capped while feeds are heavy. |
| Cold code under the heaviest feed | It moved about a quarter of its rows in the first 5 s. | [The rehearsal](rehearsal.md#in-a-small-cluster) gains about 3 s. |
| The disk | `dd` alternates between 2.1 and 0.5 GB/s every 12 to 16 GB. 3 M rows/s write 0.83 GB/s. The last misses fell in seconds 25 to 60 (one run was also 5.3 s late at its start), with 7 to 13% of the time in I/O wait and over 40% idle. | Open. Write fewer bytes, or let freezing and merging wait while appends are slow. |
| One connection that awaits each COPY | At 3 M the heaviest feed needs 50,000 rows every 98 ms, and has little to spare for catching up. | Open. The generator makes a statement only after the last is acknowledged, which both versions pay for. |

The generator took 1.1 to 2.3 cores. `write_bytes` in `/proc/PID/io` was up to 60 times the device's count, and is of no use here.

## The runs on the way

Five nodes, cold, `random` keys and readers unless noted; 12 to 60 s each. An asterisk marks a machine's first run, or a host that took
over 4% of the processor.

| Code | M rows/s, and options | Rows in time, % | The latest row, s |
|---|---|---|---|
| 0.3.0 | 1 | 100 | 1.0 |
| | 1.25 | 100, 85.7* | 2.1, 9.0 |
| | 1.5 | 88.1*, 90.9*, 93.0, 100, 96.0, 96.5* | 12.0, 8.0, 7.5, 1.6, 6.1, 5.9 |
| | 1.75 | 92.3*, 96.0 | 8.2, 6.5 |
| | 2 | 96.8, 48.6*, 43.9*, 70.4* | 7.3, 19.5, 14.1, 10.8 |
| c20f0b4 | 1.5; 2.25; 3 | 100; 96.7; 79.5 | 4.7; 7.2; 19.3 |
| dfb26d8 | 3 | 62.4* | 17.2 |
| | 3, no reports | 100 | 2.8 |
| | 3, feeds split; batches of 400,000 | 72.6; 69.0 | 11.1; 13.6 |
| | 3, the JVM told of 8 cores; 6 carriers | 82.2; 75.6 | 11.2; 12.9 |
| | 3, the first compiler only; less profiling | 61.4; 80.6 | 21.4; 10.2 |
| 1212966 | 3; heap touched first; 7 compiler threads | 9.6*; 48.5*; 76.7 | 28.9; 27.2; 12.2 |
| | 3, one scan thread; two; two, heap touched first | 14.1*; 86.0; 60.2* | 20.5; 8.2; 17.0 |
| fe99fd9 | 3; four scan threads; 4, no reports | 81.1*; 77.7*; 76.8* | 12.7; 23.2; 22.8 |
| 3b9ccefe | 3; scans at nice 11 | 58.3*; 79.0 | 21.3; 14.2 |
| 14016ee2 | 3; 2.5, holders build segments; 1.5 `venue` | 47.7*; 76.6; 100 | 36.4; 13.3; 2.8 |
| 688d7c8c | 2.5; three scan threads | 72.4*; 97.4 | 15.2; 5.6 |
| 16ded689 | 3; three scan threads; two; three and 8 carriers | 72.9*; 68.4*; 68.0*; 96.8 | 14.2; 10.5; 11.3; 5.7 |
| | 1.5 `venue` | 81.4* | 9.3 |
| 12887c15, scans capped | 2.5 | 100 | 3.7 |
| | 3 | 64.3*, 87.6, 95.0 | 13.2, 7.9, 5.6 |
| | 3, 8 carriers; and 2 compiler threads | 87.4*, 93.8; 87.5 | 7.6, 5.9; 8.2 |
| b3a0785f | 3; 2 `long` | 82.3; 89.8* | 23.5; 14.6 |
| | `venue`: 1.5; 3.5; 4 | 100*; 94.8; 75.9* | 1.4; 7.7; 10.1 |

With few scan threads the poll starved for 5 to 11 s, until reads of the newest rows got threads of their own in small clusters too.

| Other figures on the way | Code | Result |
|---|---|---|
| 1,000 rows/s from 200 senders | 3b9ccefe, 14016ee2, 16ded689 | 3.0, 3.8 and 2.2 cores |
| The narrow table | 3b9ccefe | 6.9 M rows/s, against ClickHouse's 7.7 |
| TPC-H on 4 cores, Winnow's time over the peer's | 688d7c8c | DuckDB 2.58, ClickHouse FINAL 0.81 |
| The 14 wide reports | 688d7c8c | DuckDB 2.09, ClickHouse FINAL 1.45 |
| Statements of 10 rows, as a cluster's first load | a7e6c293 | p50 19 ms |

## The benchmark itself

| Problem | Choice | Why not otherwise |
|---|---|---|
| In a zone cut, clients hung on silent nodes | Leave a node that takes no TCP connection or is marked down, by closing the plain socket | A short timeout would add resends to an overload. The driver's timeout covers no write. |
| The heaviest feed paces an unpaced load | Even phases, with days of the usual size in an even history | With the usual days, small feeds would run years ahead. |
| The oracle needs 28 s for the totals of 500 million rows and 73 s for their netting, on a busy core | One thread sweeps the history while it loads, and large days net only common pairs | Sweeping at the end would keep 600 machines idle. All pairs of such a day take gigabytes. |
