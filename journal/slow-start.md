# A writer's appends start slowly

## The problem

`StatementFloodTest` allows the watermark to stand for 5 s, and its worst seed took 4.2 s. Any change to the order of tasks draws new
figures, so it could refuse sound work. It simulates 45 slow nodes that are all sent large statements at once.

Counting each node's time by kind of message showed two parts.

- **The first appends.** A writer's window admits at least one statement, so all 45 sent one whole, to five holders each. The slowest
  holders needed 2.5 s for those, and the keys of small statements waited behind them.
- **What that wait sets off.** About six extents a seed were closed for a holder that was only busy. In the worst seed, senders also took
  one busy corner after another for absent, and each stand-in was then kept busy by the links that they opened to it.

The first guess was that the second part made the thin margin. It only adds to the first.

## Options

The first 9 s of the flood, over 32 seeds. Each line is one change by itself.

| Option | Longest standstill: mean and worst, s | Rows readable |
|---|---|---|
| None | 2.9, 4.2 | 221,000 |
| Keys that a corner has passed on are not sent again | 2.8, 4.2 | 237,000 |
| That, and strain is remembered for 8 s instead of 3 | 2.7, 3.8 | 235,000 |
| Keys reach a stand-in along the overlay, without a new link | 2.7, 5.7 | 259,000 |
| No failover from a holder that is alive | 2.6, 3.9 | 238,000 |
| That, and no corner is ever passed over | 3.0, 5.3 | 238,000 |
| Always one block under way for an extent | 2.2, 3.5 | 340,000 |
| **One block, or half of what the writer has lately had stored** | 2.2, 3.3 | 306,000 |
| The same with a quarter | 2.1, 3.5 | 344,000 |

The parts of a statement of 128 KiB or more still pass from holder to holder. At first they went straight, and `LargeClusterTest` caught the writer sending five copies.

A fixed window would cap a heavy feed at 4,096 rows for each round trip. With `SlowStart`, stored bytes count half after 5 s, so a steady feed may
have 3.6 s of its rows under way. `Admission` stops it well before that. A quarter would be 1.8 s, which a busy holder can reach.

## Cost

Above 32 nodes, a large statement after a quiet time takes several round trips to its holders instead of one. Each lets half as many
bytes again follow, so 1 MB takes about eight. This was measured only in the simulator, which overstates what an append costs its holder.

`SlowCoresTest` needed no change: its eight seeds stood for 1.5 to 2.3 s of the 5 allowed.
