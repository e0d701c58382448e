# Cold nodes on one core

## The problem

On [600 machines](projections-on-many-machines.md), 72% of the rows of a cold start were in time, and 56% after a restart of all. The compilers were the suspect. But those steps also sent statements too large to pipeline, which was mended later.

On 60 machines with smaller statements, a cold start after a full rehearsal had every row in time. The compilers took 7% of each core for minutes, beside 54% idle.
A restart of all with 2.1 billion random keys had 89.8%, with the load 22 s after all served. There the key index's upkeep took 20% of each core for a minute, and the compilers 12%.

## Where the time goes

Three nodes with TLS, each pinned to one core of a shared machine and made to act as in a large cluster. The shares are of one node's samples, in percent.

| When | Optimising compiler | Quick compiler | Loading and linking | Interpreter | Quick code | Optimised code | Kernel | Native calls and stubs | Collector and the JVM's other threads |
|---|---|---|---|---|---|---|---|---|---|
| Its first 5 s | 29 | 19 | 24 | 9 | 2 | 2 | 4 | 11 | 1 |
| After 5 s of rehearsal, about 2 to 7 s into 500,000 rows/s | 12 | 9 | 0 | 17 | 15 | 12 | 22 | 11 | 1 |
| The same, 20 s later | 11 | 3 | 0 | 1 | 13 | 35 | 19 | 17 | 1 |
| After a full rehearsal, the first 20 s of 200,000 rows/s | 21 | 6 | 0 | 4 | 15 | 22 | 17 | 11 | 3 |
| The same, 40 s later | 16 | 1 | 0 | 1 | 10 | 30 | 26 | 13 | 2 |

After a full rehearsal, the node's own threads took 10.6 CPU-s in the first 20 s and 10.3 in the third, so it leaves little for them to gain. The first minute still optimised 1,166 methods for the first time and 251 again.
Of the methods that it first compiled then, 38% were Raft's, and about a sixth the links' and the PostgreSQL protocol's. No method stood out.

## The JVM's options

One cold node on one core took fixed work from four connections: 4 million rows in 80 COPYs, with small inserts, look-ups and reports between them. Four nodes ran side by side. Warm, that takes about 13 s. Equal runs differ by 2 s.

| Option, by itself | Seconds, each run | Outcome |
|---|---|---|
| None | 21.6, 22.9, 23.0, 23.2; in other turns 20.7 to 22.8 | |
| Loops go to the quick compiler after one call or 5,000 turns | 20.8, 21.6, 23.3, 23.6 | |
| Its thresholds do not rise with its queue | 20.3, 20.9, 22.6, 23.1 | |
| **Both** | 20.2, 20.9, 21.2, 23.0 | **Kept:** about 7% |
| The quick compiler at nice -10 | 21.1, 22.7 | No gain |
| Threads wait for the quick compiler | 22.5, 22.5 | No gain |
| The optimising compiler at nice -3 or 8, with the loops' option and a higher quick compiler | 21.1, 21.3; 21.9, 22.2 | What the start gains the end loses, or the reverse |
| No traps for branches never taken | 23.0 | No gain |
| The quick compiler alone | 23.0, and then 1.8 times as long | |
| The serial collector | 19.2 against 20.7, once | Not pursued: a full collection stops the node |

The kept options also close a trap. `Words.loadAlike` was called a few times for long loops, went straight to the optimising compiler's queue, and stood last there as a method that had never been compiled.
It was interpreted for 12 s, and took 9% of the core. That was seen in one run of three.

Warm nodes were compared only by those runs' last quarter, which did not differ. Nothing was timed on 32 cores.

**Shared classes, a third time.** An archive of the loaded classes cut the start from 3.6 to 2.5 s, and the first load by about 0.9 s. The ahead-of-time cache gained less, since it cannot link classes beside the vector module.
An archive that a node writes as it stops would be missing after a kill, and could be torn by a power cut. Not kept.

## The rehearsal

| Seconds of rehearsal | 0 | 6 | 15 | 44 |
|---|---|---|---|---|
| Seconds for 6 million rows, one run each | 27.2 | 28.7 | 23.8 | 18.4 |

After a restart a node has had only the first seconds. Half of those went to drilling the JDK's cipher, which TLS has not used since [it runs on BoringSSL](cold-start.md).
**That drill is gone.** In the same time the rehearsal now makes 81 steps for 41, and the first 2 million rows then took 10.3 and 10.9 s against 12.3 and 13.1. Running the drills of large machines first gained nothing.

Voters still begin only once they have the ledger. They are what everyone waits for until then.

## The key index after a restart

A node with 177 million keys spent about 17 CPU-s on building its filters. Until a shard has one, every new key reads each run's sieve, so judging took up to 19% of a core in place of 3.

Three quarters of a build went to adding each key by itself: check the block's parity, set four words, and seal it again, all through a buffer that is on the heap in some parts and not in others.
**Now the bits of all runs are gathered for 256 blocks,** and each block is checked and sealed once. They lie unchecked in 8 KB meanwhile, as the entries that they come from already did.

| 36 million keys, ns a key | Before | After |
|---|---|---|
| The filter is partly outside the heap, as on those machines | 42 to 45 | 19 to 29 |
| All on the heap | 28 to 32 | 21 to 23 |

**The sieves are now read in order as an index opens,** and not after its filter is built. With nothing cached, the first 30,000 keys took 0.26 to 0.30 CPU-s against 0.45 to 0.54, in three runs each. The opening takes up to 0.15 s longer.

In a later restart of the same 60 machines, with other changes too, the upkeep took 3.8% of a core in the load's first part against 19.6, and judging 4.9 against 7.3. A statement waited 0.24 s for its numbers against 0.68.

Storing the filters was not tried: they are 280 MB a node, and change everywhere between checkpoints. Nor was a lower rank for the build, which would keep judging dear for longer.

## A wrong lead: waking threads without preemption

On a pinned node a tenth of the time is parking and waking threads. With Linux's batch policy, a woken thread lets the running one finish its slice.
Three pinned nodes then used 15 to 18% less time and sent a third fewer messages, at the same latency. Two more pairs of runs, on full cores, had lower medians.

On 60 machines it gained nothing: 21.7% of a core against 22.4, the leader's messages unchanged, and a small statement's median 241 ms against 218. The likely reason is that a large cluster's messages already go by timers. Commit 262fc854 has it.
