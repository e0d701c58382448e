# The promise check left a disk slow after `failed_sync`

**Found by** the developer of the zone rule (a model), in a run of `failed_sync` followed by `slow_node`.

**How it showed.** `THE_CLUSTER_RECOVERS` broke, since a node stayed marked as lagging for two minutes. Its log gave delays of 62 ms, against 2 ms for its peers.

**Cause.** The mark was right. `failed_sync` ends in a power loss, which slows the disk to 60 ms for its last moment. That came after the faults had been switched off, so it stayed.

**Fix.** A power loss takes its own delay away. No limit or seed has changed.

**Test.** `winnow promises --faults failed_sync,slow_node`. It shows only if the second fault spares the first one's victim.

**Cost.** None.
