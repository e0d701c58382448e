# Peers that stop reading use up a small node's direct memory

**Partly open.** The authors of [the bounds on direct memory](../direct-memory.md) (models) listed it as a limit.

**How it shows.** A process with the memory of a 300 MB node calls 40 peers that have stopped reading. Within about three seconds it cannot build a frame, whether the requests have 64 KiB, 256 KiB or 1 MiB.
Messages to other peers can then be lost until the stalled links are closed, after 4 s. Every protocol survives a lost message.

**Cause.** Each connection may queue a 32nd of direct memory, and one frame more, however little is free. A frame is also built before its queue is asked.

**Attempt.** A queue's allowance was made to shrink with the free memory, to a twelfth of what is left below seven eighths. The two smaller sizes then ran for 20 s without a failure. At 1 MiB it failed at the same call as before, since one frame in each queue is already too much.

It was not kept. It mends only a part. And the allocator counts whole chunks as used, so a fragmented pool might refuse bursts to healthy peers, which was not measured.

**Fix.** The process counts what all links have queued. Past half of direct memory, only a link with an empty queue takes a frame, and only a small one. The control lane has its own count.
Counting only what the channels had taken still ran out at call 73, since callers outran the channel's thread. So a frame counts from when it is handed over.

**Still open.** Meanwhile a large request or answer to a healthy peer is refused too. A peer that has just stopped looks healthy, and one large frame for each is too much. Such frames would have to wait on the heap, under a budget, and go in slices as appends do.

That was weighed again, and not built. One frame for each of 40 peers is a third of a small node's heap, which no budget has to spare, so a loss of 4 s would become a crash.
Letting only requests wait, unencoded, would pass the test. But most large frames are answers, and those would still be refused.

**Test.** `StalledPeersTest`, whose last check is the known bug.
