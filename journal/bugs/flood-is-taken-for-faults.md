# The start of a flood was taken for faults, which added to it

**Found by** CI. `StatementFloodTest` stood for 5.4 s, and `SlowCoresTest` for 5.7 s, after changes that altered only the order of simulated tasks and random numbers.

**How it showed.** Over nine seeds the flood stopped the watermark for 2.2 to 5.7 s. Without the day's change to the reading of keys, six seeds gave 2.6 to 4.5 s. So the tests had passed with little margin.

**Cause.** The long standstill was always at the flood's start. The slowest nodes needed 3 s for their share of the appends, and all else on them was avoidable.
Writers took busy holders for stuck, closed about 15 extents, and sent their rows again. Senders took busy corners for absent, and their stand-ins each opened up to eight links.
Both had a test for general overload, but it needed three slow rounds, or three seconds of late timers.

**Fix.** An append that most of its holders take long for now counts as strain at once. No silent minority can cause that. Under strain, a roll call and a writer wait that much longer, up to 2 s.
And a holder is stuck only once it has taken four times as long as the others did for the same append.

| The flood, in its first 9 s | Longest standstill over 18 seeds, s | Slices sent again, a seed |
|---|---|---|
| Only the comparison with the other holders | 1.7 to 5.5 | About 240 |
| And waiting longer under strain, as rounds show it | 1.5 to 4.8 | 190 |
| And strain from appends (kept) | 1.8 to 4.2 | 133 |

With no failover and no sending again at all, four seeds gave 1.6 to 3.9 s, so little is left to gain this way. Pacing a writer's first statement would be next. `SlowCoresTest`'s run now stands for 1.5 to 2.3 s over nine seeds.

**Cost.** Above 16 nodes, while most holders take over 270 ms for an append, a silent node is passed over up to 2 s later, and repair and the hedging of reads give way as they do under slow rounds. This was measured only in the simulator.

**Tests.** Those two, unchanged.
