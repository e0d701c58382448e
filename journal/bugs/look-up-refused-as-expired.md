# A look-up of live rows was refused as if they had expired

**Found by** `winnow promises` on 40 nodes, once in 103,273 reads. The look-up ran on a leader that had just been cut off.

**How it showed.** `72000`, which tells a client not to try again, with the hint to read at a watermark below the one that it had.

**Cause.** A read that waits for holders asks whether its rows have been freed meanwhile. A look-up's plan carried what had been freed when it was made, and not the floor at its watermark.
So any freeing during the wait seemed to concern it.

**Fix.** The plan carries the floor by which its keys were hidden.

**Cost.** None.

**Test.** `LookUpBesideExpiryTest`, which failed with the same message.
