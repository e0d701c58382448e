# From durable to readable in one ledger entry

## The problem

0.7.0 acknowledges rows only once they are readable. On a quiet day (five nodes on 8 cores, 1,000 statements of 15 rows a second) that took a statement
from 5 ms to 16. This file is about the second half of its way: from rows that are durable on all their holders to a writer that sees the watermark pass them.

## One statement in 0.7.0

Read from the code. Each arrow wakes another thread, and ⇒ is a message.

| Step | Threads | Syncs | Waits for |
|---|---|---|---|
| Report | ingest → order → control ⇒ control → order | | Up to 4 ms for the other writers of its beat |
| An entry numbers it | order → ledger → voter → log worker and appenders → control ⇒ control → voter → log worker → voter → control ⇒ control → appender → Ratis's leader → Ratis's applier → ledger | 1 in turn, 4 in all | The entry before it, and 1 ms between entries |
| Another makes the round, unless the first did | The same | The same | The open round, and the pace: 2 ms, and 2 more for each further writer |
| Keys travel | ledger → control ⇒ control → ledger → shuffle → link ⇒ link → judge | | |
| Verdicts | judge → three judging threads → order → control ⇒ control → order | | |
| An entry covers it | As above | The same | The entry before it |
| The writer hears | ledger → control ⇒ control → ledger → ingest | | |

So there were two or three entries and some 45 to 60 wake-ups in a row. A round had about 40 messages, 20 of them parcels of keys, one from each writer to each other node.

**Where the 11 ms came from.** 0.6.0 acknowledged after the first entry. With five writers the rounds were 10 ms apart, so the wait for one is 5 ms on average.
Keys and verdicts take about 2, the covering entry about 3 ([as measured earlier](ratis-over-links.md#cost-of-an-entry)), and the entry ahead of it 1. That sum is arithmetic.
What was measured is that removing those steps saves 9 to 10 ms.

**The roofline.** Order must be agreed once, and two copies must look: one sync in turn, and six messages (to the leader, the copies and back, a voter and back, the writer).
At 0.6 ms and 40 µs that is 0.85 ms. A cycle that takes all that has arrived makes a statement wait half a cycle more, so 1.3 ms.

## Options

| Option | Outcome |
|---|---|
| Keep two entries, and drop the pace | Not built. With a commit C and judging J, a statement takes 2.5 C + 1.5 J, against 1.5 C + 1.5 J for one entry. To hide that, entries would have to be twice as frequent, and they are the dearest thing on the way. |
| Send the keys while the first entry commits | Not built. It hides a part of J, and no C. |
| Judge ahead, and undo it if the order changes | Not built. The key log, the filter and the maxima would all need an undo, and a checkpoint could store an order that never was. |
| The leader compares the keys of a round, and shards only say which are old | Not built. One node would decide alone. |
| The leader announces a round, and writers shuffle as usual | Not built. It keeps the 20 parcels, and adds a hop. |
| **Keys go to the leader with the report. Copies [preview](../docs/internals/judging.md#previews) the round, and one entry numbers and covers it.** | Chosen. A preview changes nothing, so any failure only sends the rows the old way. The old way stays for large rounds, whose keys must not pass one node. |
| Preview the next round while the last commits | Not built. It needs a second place for keys that are not entered yet, saves half of J, and makes more entries. |

A round now has one offer for each report, 4 previews, 4 answers, one entry and 4 pushes. Verdicts on covered rounds share a message each 20 ms.
About 14 wake-ups are in a row, and 9 of them belong to the commit.

The price is that each key is sought twice. Under a profiler the previews took as long as the judging, and over a third of that was one search of the maxima for each key.
A run of rising keys now shares one. That change was not timed.

## What was measured

An idle 32-core machine, with four clusters of five nodes at once, each on 8 cores and **all on one disk**. Three runs each, in turn, with one build and `order.previewRows`
at 0 or its default. Writers held nothing back (`ingest.lingerMillis=0`). Every answer was right.

| | Without previews | With them | And `order.paceMillis=4` |
|---|---|---|---|
| Quiet day: p50, ms | 26.7, 21.7, 21.2 | 12.2, 12.1, 12.4 | 13.7, 11.0, 10.5 |
| p99, ms | 52, 47, 47 | 30, 30, 33 | 44, 27, 28 |
| Cores, with 0.9 to 1.2 for the compilers | 5.3, 5.0, 5.0 | 5.1, 5.2, 5.2 | 5.2, 5.0, 4.9 |
| Awaited batches of 200: thousand rows/s, of 100 | 60, 65, 67 | 72, 72, 70 | 72, 72, 70 |
| Their p50, ms | 39, 32, 31 | 22, 21, 23 | 21, 22, 23 |
| A burst of batches of 1,000: thousand rows/s, of 300 | 198, 212, 217 | 218, 222, 215 | |

So previews nearly halve the wait, and **save no processor time**. A cycle that starts when the last has ended is always busy, so a cheaper one only runs more often.
Here it took longer than either pace, which is why the pace shows nothing. The other two loads had their 8 cores full. In the awaited one the compilers took 1.5 to 1.9 of them.

On 4 cores of a busy machine, three nodes took the quiet day at a p50 of 9.0 ms after 25 s, 4.2 after 50 s and 3.7 after 80, in one run. So much of what is left is warming up.

In the simulator, 120 nodes with slow cores stood still for 0.8 s, against 0.7 on 0.7.0. Twelve nodes with cores 12 times too slow took 2.7, 3.1 and 2.4 s at the median, against 2.1 and 2.5. At 5 times they took 0.65 and 0.57, against 0.87 and 0.63.

These were not timed by themselves, and are in both columns:

- The sequencer, the ledger and the shards' director run on the threads that feed them. Their own threads now take 0.1 cores, where `order` and `ledger` alone had 0.47. Their work has moved, and `control` has 0.6 in place of 0.49.
- One thread judges all of a node's small batches, and the shuffle sleeps through entries that leave no round open.
- The leader synced its commit mark after every entry, and now does so ten times a second at most.

**What only Ratis is in the way of.** Its threads and the voter's, which does little but call it, took 0.8 of the quiet day's cores, of which about 0.15 is our own applying.
That is some 4 ms of CPU for each entry, going by the leader's messages. It has four wake-ups in a row on the leader and three on a follower, where a Raft on the link's own loop would have one for the sync.

## What failed

- **Short scheduler slices** (`sched_setattr`, 0.3 ms) for the threads on this way, so that they would not queue behind compilers and scans. With full cores, phases of 8 s without and with them gave a p50 of 31, 19, 14, 13 and 11 ms. That is warming up, and nothing else.
- One missed preview at first stopped them for 250 ms. In the simulator a chance delay on three nodes then cost 120 entries of the slower kind. It now takes two in a row.
- A first run of four clusters gave nothing, because their ports were 1,000 apart, as a node's link port is from its SQL port.
- A first version drew one random number at each node's start, and judged small batches on one thread in large clusters too. Two of the simulator's tests of 40 nodes then failed,
  one with a standstill of 5.7 s while four nodes of a group were paused. With large clusters left exactly as they were, both pass, but one only by luck.
  On 0.7.0 itself, 13 of the first 14 seeds of that scene stand still for 3.8 to 9.5 s, and the test has the other. The round awaits the ranges whose fifth copy is left alone.
  The cause was not found, and it is now a [known issue](../docs/known-issues.md). Look first at that copy's calls through paused corners, in `Chaser` and `SecondJudging`. The other test was not tried with more seeds.

## With other features

| | |
|---|---|
| Amendments, transactions over several tables, large ones | Not previewed. Small rows that wait beside them share their round. |
| Closing, changed columns, rights, swaps, a dropped table | The entry checks the fence and the extents as before. If it then numbers other rows than were previewed, it covers nothing. |
| Expiry | A preview could miss only a spent key, and no row with one passes the fence. |
| The past, wrong clocks | The entry stamps its rows as before, and the next stamps the watermark's rise. More rounds make more stamps. |
| Backup and restore | No file changes. After a restore the copies are behind, so previews get no answer until they have caught up. |
| A full disk | A paused copy previews nothing. |
| A half upgraded cluster | Nothing is previewed below level 3. |
| All copies crash before they enter the round | They take it from the raw rows, as they do everything after their checkpoints. |

`PreviewsTest` has a case for a preview that is never committed, a faulty copy, a lone copy, a spoiled key and that crash. The simulator's seeds preview their small rounds among all faults.

`HistoriesTest` has no step for previews. Its table has versions, which are never previewed, and a previewed entry leaves the state that two usual ones would, so no question could tell them apart.
Where they meet closing and expiry, the simulator's tables for those have no versions, and so are previewed.
