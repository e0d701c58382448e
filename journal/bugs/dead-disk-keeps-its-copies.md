# A node with a dead disk kept its share of the copies

**Found by** the project's own test, which was listed among the known issues.

**How it showed.** A node whose every sync failed was still a holder five minutes later. Its rows had one copy fewer than the ledger said, and drains that needed it to vouch waited.

**Cause.** Repair replaced only nodes that were down, draining or retired. The ledger knew that the node was not writable, but so is one whose disk is merely full.

**Fix.** A node whose test writes have failed for `repair.downMillis`, with space free, says so in the ledger. Its rows and key ranges are then placed as if it were draining. The first test write that succeeds ends that.

| Considered | Outcome |
|---|---|
| Replace every node that has long been unwritable | One full disk would fill the others. |
| Have the node keep silent, as one with a hung disk does | A read-only disk may have the last sound copy, and nobody fetches from a node that is down. |

**Test.** `BrokenDiskTest`, with a full disk as its control.

**Cost.** A new ledger entry and a new field of a member, so it holds only after `FINALIZE UPGRADE`.
