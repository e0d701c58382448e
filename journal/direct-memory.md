# Direct memory on the links

## The problem

The 30-minute promise check lost its leader after 24 minutes (`promise-check.md`). A node of 1 GB reached its 155 MB of
direct memory while it built a frame, a second after three killed voters came back. The six other nodes held 27 MB after
43 s of life, 42 after 64 s and 58 after 143 s, so the use followed age and not load.

## Causes and options

| Option | Result |
|---|---|
| Netty 4.2's default allocator, which keeps chunks for each event loop, and every loop of a node counts as one | 44 to 72 MB a node after 150 s of faults, and rising |
| Its pooled allocator with two arenas | A flat 13 to 17 MB under the same seed. Chosen, with more arenas on larger nodes. |
| A larger share for direct memory | Not tried: it would only put the end off |

The crash itself was not reproduced, so the allocator is the likely cause and not a proven one. Reading the code showed a second
way to the same end: each link could queue 96 MB, and answers and a link that was still connecting had no limit at all.

One limit for the whole node would let a paused peer's queue refuse everybody else's frames for the 4 s until its link is
closed. So once half of direct memory is in use, only connections with short queues take more. A frame that still cannot be
allocated is a lost message, which every protocol here survives, instead of a broken invariant.

What is received is bounded only by what senders keep in flight.
