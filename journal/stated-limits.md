# Another attempt at the stated limits

Several ways to lose rows had been called limits, each with a proof. A review doubted the proofs' premises, so each was tried again.

## Two restores

The wish was a random step so large that two restores never share a number. But with right clocks a later restore must number higher, so a step cannot exceed what the clock is worth between two restores: 16 million a second. Above that there is no room below 2^53.

| Option | Why not, or why |
|---|---|
| A step of up to 2^47 for every restore | With right clocks, half of the later restores would number lower, and could meet an earlier one. Today none can. |
| The restore notes its number in the backup's folder | It misses copied and read-only folders, and buckets. A restore would write to a backup, and a second drill would put the numbers ahead of the clock. |
| **Up to 2^44 where the clock is behind the backup or before 2025, and else half a second's worth** | The first case was the bad one: every such restore began at the same number, so a job met the other's rows for certain. No order is promised there. |

In a thousand pairs with a billion rows each, fewer than three met under such a clock, where all did before. What remains is a wrong clock that happens to show nearly the time of the other restore.

## A resumed voter

| Sign | Why not, or why |
|---|---|
| The hypervisor's generation id | I know of no plain file in which Linux shows it, and had no machine to test one on. |
| A jump in the time of day | It comes when the guest's clock is put right, which may be after the vote. And one wrong clock beside a dead node would stop the cluster. |
| Any pause of some seconds | A paused process beside a dead one is an ordinary pair of faults, and would then need an operator. |
| **The other voters' uptime has gained 10 s** | A saved machine's uptime stands still, and a paused process's does not. The message that would cause the loss carries the evidence. |
| **A pause of two minutes** | For checkpoints of one process, and hypervisors that let the uptime catch up. |

The other's lead is bounded from above by a round trip, and from below by any message, so a message that is held up raises no doubt. A gap below those times stays a limit, and so do two voters that are resumed together.
Reads have no such check, so a resumed leader can answer from its old state until its first heartbeat returns. A sole voter has nobody to compare with.

## An image from before the cluster grew

An option that names the cluster's size was not needed, since `--join` on the founder already holds it back. The manual had left it out there. Trying the case with four nodes found [a bug](bugs/early-image-stops-the-cluster.md).
A cluster that really ran as one node, whose image starts while cut off from the later ones, still serves its old history: it is bit for bit a single node that restarts.

## Not mended

| Limit | What was considered |
|---|---|
| Two flipped bits in one block of the filter | A count of its set bits misses one bit that is set beside one that is cleared. A code that finds all pairs takes 9 of a block's 256 bits, and its sum at each key. Parity finds the first flip at the block's next use, and a sibling or a recheck finds both. Only a lone node is left open. |
| A flipped bit in a holder's decoded set of superseded rows | A checksum would be a pass over the set at each read. The totals, cached results and batches that are made from it have none either. That takes memory with error correction. |
| A node of 0.7.0 drops rows of unknown arrival time from its part of a scan | New nodes could keep such conditions to themselves, at the price of moving every row. Clients of the old nodes would still get the old answers. It ends with the upgrade. |
| A clock that was wrong by over a day when a release before 0.6.0 changed a name | Without the clock, the doubt lasts until level 3. Every such table would lose months of its past until an admin stated `names_since`, and every such view for good. |
| A backup's folder in which 0.4.0 mixed two histories | The missing rows are in no file, so no restore can be right. A later run rewrites the folder's list, which leaves no sign of who began it, so every restore would have to audit itself. `winnow verify` finds the keys that show twice. |
