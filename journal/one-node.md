# One node beside ClickHouse

The target is twice ClickHouse's rows a second, on the same cores and CSV files, with fsync. Version 0.1.0 reached 1.13 times,
and left half of 16 cores idle. All runs are `winnow bench peers`, with statements of 100,000 rows and random keys, on part of
a busy machine. Each figure is one run.

## What it waited for

**A wrong guess.** The first profile showed the judging thread 87% busy. The script had summed four threads with like names.

A temporary patch then logged each statement's stages. On 16 cores and 20 million rows, in mean ms:

| Settings | M rows/s | Parsing | Admission | Durable | Numbered | Held for judging |
|---|---|---|---|---|---|---|
| A window of 200,000 unjudged rows | 4.47 | 77 | 71 | 34 | **132** | 33 |
| 1,600,000, and a backlog of 800,000 | 7.05 | 78 | 8 | 37 | 29 | 64 |
| The same, with the heap touched at start | 7.57 | 76 | 7 | 31 | 18 | 62 |
| The same, with 10 compiler and 8 collector threads instead | 7.18 | 83 | 7 | 29 | 25 | 54 |
| The same, with both | 7.88 | 66 | 7 | 31 | 24 | 55 |
| 800,000 | 6.36 | 82 | 7 | 29 | 40 | 74 |
| 800,000, and a backlog of 200,000 | 5.78 | 86 | 6 | 26 | 47 | 94 |
| 1,600,000 | 1.00 | 66 | 110 | 15 | 3 | 1,347 |

The window held two statements, so judging was stop-and-wait. It now follows the shards' recent pace. The backlog, which keeps
the 5 s promise, was left alone.

The last row is unexplained. Judging itself slowed. The key inbox may have overflowed, or the judging thread may have waited for
the fsyncs that [writing behind](acknowledgement-tail.md) then forced on it. The run was not repeated.

## Where it stands

On 12 cores, in turn with ClickHouse, at default settings. Every deduplicated answer was right.

| Rows | Winnow, M rows/s | ClickHouse | Ratio | CPU-s per M rows, Winnow and ClickHouse |
|---|---|---|---|---|
| 20 M (commit 3782d30) | 5.00, 4.16, 4.79 | 2.79 | 1.5 to 1.8 | 2.0 to 2.5, and 4.2 |
| 50 M (commit 6edbb2d) | 6.36, 6.36 | 2.70 | 2.35 | 1.6, and 4.4 |

**The target is met at 50 million rows and missed at 20 million.** The node starts cold, and 20 million rows take four seconds.
In the first seconds the compilers take a fifth to a quarter of the CPU, and the kernel's zeroing of fresh heap up to a tenth.

The limit is now CPU. Four seconds into a 16-core run at 7.4 M rows/s, the node used 13.6 cores: freezing 39% (a quarter of that
in vector loops that were not yet compiled, since mended), parsing and encoding 21%, compilers 15%, judging and its index 16%,
sockets 4% and the log 2%. The final code was not run on 16 cores.
