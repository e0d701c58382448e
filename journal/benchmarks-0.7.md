# What the fixes of 0.7.0 cost

Each load ran three times in turn with 0.6.0 (7c27d9cc), on an otherwise idle machine of 32 cores. [The benchmarks page](../docs/benchmarks.md) has the commands and the main figures.
No run was left out. Every checked answer was right. None was made on the release's last commit.

| Load | Build | What the page leaves out | 0.7.0 | 0.6.0 |
|---|---|---|---|---|
| The rush | 9c6ed599 | The unpaced load before it, M rows/s | 3.6, 2.8, 3.6 | 3.3, 3.8, 4.3 |
| | | Acknowledged to readable, at most, ms | 283, 454, 367 | 885, 553, 375 |
| 3.5 million, `venue` | 16646ef1 | Rows readable within 5 s of due, % | 95.5, 100, 100 | 99.99, 100, 100 |
| | | Acknowledged to readable, at most, ms | 143, 134, 157 | 372, 200, 308 |
| 3 million, `random` | 31013ba5 | Rows readable within 5 s of due, % | 100, 100, 96.0 | 83.9, 100, 100 |
| | | Acknowledged to readable, at most, ms | 202, 133, 179 | 477, 219, 213 |
| The same | 2008c165 | See [the fix that cost the rate](bugs/overload-delays-readable-rows.md) | | |

The host was busy in the first run of 0.6.0 of each of the first three.
Processor time for a row is unchanged. The likely cause of the lower top rate is that a feed now waits for its verdicts before it sends more. That was not traced.
