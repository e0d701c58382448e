# The key index filled a disk that had stopped taking rows

**Mended** by [a later fix](keys-fill-a-full-node.md). This is how it was found.

**Found by** the tester of the core (a model).

**How it showed.** Three nodes with small disks were loaded until they refused rows, three with room joined, and loading went on. In five of five runs the old nodes filled to the last byte, and Raft stopped on them.
In one, three of five voters did so together, and reads and writes failed for 4 s. Nothing was lost.

**Cause**, by reading. Key shards and votes are placed without regard to free space, and move only after writes have failed for a while. The index never asks for leave to use the reserve.

**No fix was tried then.** Moving them is not enough, since six nodes need five voters and only three had room. The index would have to stop short of the reserve, which stops the watermark where no other node can take its range.

**Test.** `DiskReserveTest`. It shows the index growing, and not the outage.
