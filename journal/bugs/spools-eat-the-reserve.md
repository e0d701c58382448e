# Spools could fill a disk

**Found by** a tester of the disk fixes (a model), by reading. A test then confirmed it.

**Cause.** Each wrote 32 MiB before it first looked at the free space, and as much between two looks.

**Fix.** Each write looks. A small spool leaves half of the reserve.

**Test.** `SpoolTest`.

**Cost.** One more call of the disk for each piece. This fix made [a full node refuse ordinary statements](full-node-refuses-small-statements.md), which has its own.
