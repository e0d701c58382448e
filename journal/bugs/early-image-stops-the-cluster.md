# An image from before the cluster grew elected itself, and stopped the cluster

**Found by** a developer (a model), while trying to narrow [the limit on old images](restored-machines-serve-old-history.md).

**How it showed.** One node grew to four. It was killed, its vote moved, and its whole machine went back to when it was alone. It elected itself on its old history. When the leader's next ping came, the cluster raised the alarm for lost entries.

**Cause.** Only Raft's own calls made a restarted voter wait for their sender, and Raft does not call a former voter. A cluster's only member also ended its survey at once, so even those calls had to win a race.

**Fix.** Such a member listens for a second, and takes a ping from an unknown member for an address in `--join`. The manual's founder names the other nodes in `--join`, which also holds an image back that is cut off.

**Test.** `OldDiskTest.suchAFounderWaits…`.

**Cost.** A single node takes up to a second longer to start again.
