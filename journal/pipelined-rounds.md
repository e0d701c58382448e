# Two rounds in the window

## The problem

Sixty machines of 2 cores took 10.6 M rows/s, whether offered 18 M or unpaced, which is 43% of linear ([scale.md](scale.md)). The median
machine was 45% idle. The benchmark's progress gave it away: the rows readable rose only in steps of exactly 4,000,000.

That is the window at that size, 200,000 × 60 ÷ 3. One round took all of it, so nothing was numbered until that round was covered, about
385 ms later. The shuffle, the shards and the ledger took turns. The window was meant to widen, but only to what was judged in the last
200 ms, and no round was that quick.

The earlier guesses for the same miss were the network, and the pace of rounds. For the second, rounds stopped lengthening for large slices
(28f001a), which raised a simulated 74% of linear to 87%. It was in the run above, and was not the limit.

## Options

| Option | Verdict |
|---|---|
| A larger `order.windowRows` | Not built. It also applies while the shards are cold, when every other feed waits behind it. |
| Widen by what was judged in 500 ms | Not built. On 5 nodes at 1.5 M rows/s it doubles the cold keys that can be ahead of a feed. |
| **A round takes at most half the window, and the 200 ms grow by two rounds** | Chosen. That is 232 ms on 5 nodes, 440 on 60 and 600 from 100 up. |

## What was measured

On one machine, in a memory-backed folder, unpaced, with other work beside it. Million rows a second over the whole run, alternately:

| Case | Before | After |
|---|---|---|
| 5 nodes on 32 cores, 160 M rows | 7.61, 7.69 | 7.84, 7.84 |
| The same with `order.paceMillis=120`, 30 M rows | 3.71, 4.10 | 4.02, 4.37 |
| 5 nodes on a core each | 1.46, 1.43 | 1.72, 1.60 |
| 20 nodes on a core each, in two hops | 3.79, 3.34 | 3.52, 3.56 |

All of these were short of CPU, unlike the 60 machines, so they show little more than that it does no harm. A comparison on five
separate machines was lost: they were slower than the last five, and three of its four runs passed my time limit. **The gain on 60 machines
is not measured.**

Halving rounded down at first, so `order.windowRows=1` numbered nothing. A review found that.
