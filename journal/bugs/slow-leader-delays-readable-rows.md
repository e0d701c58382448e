# A leader that was short of processor time delayed readable rows

**Found by** the reviewer (a model), who noticed that `LargeClusterTest` runs seeds 1 to 8, while [the last fix](../late-rounds.md) was for seed 23.

**How it shows.** On 120 simulated nodes of slowness 25, seed 23 has its leader among the slowest. The watermark stands for 5.4 s, and an acknowledged row waits 6.1 s, in 0.6.0 too. Nothing is lost or refused. It was not tried on real nodes.

**Cause.** Not traced. For 4.7 s the leader proposes no round. Earlier standstills of that seed came from its queue of reports.

**Test.** `SlowLeaderTest.aLeaderOnAStillSlowerCoreLeavesRowsReadableInTime`. One seed changes with every message that is added, so the test gives the leader a slowness of 150. Seeds 1 to 3 then wait
7.7 to 13 s. At 75, the most that the other test draws, none of seeds 1 to 8 shows it.

**Fix.** Large clusters now [acknowledge rows once they are readable](overload-delays-readable-rows.md). The watermark still stands as long under such a leader, and acknowledgements wait for it.
