# A heavy feed on a cluster with slow acknowledgements

## The problem

On [600 machines](projections-on-many-machines.md) the heaviest feed, 255,000 rows a second on one connection, got as little as a quarter of its rate while the median machine was 69% idle.
The guess was its 29 MB under way. That was one of four limits in a row, and not the narrowest.

| Limit | What it allowed | Change |
|---|---|---|
| The writer's window was what it had numbered in a second. Once numbering took longer than that, for any reason, it shrank with each round to one statement. | One statement a round | It narrows only for a queue that it can shorten. See below. |
| The pipeline counted rows at their plain size, until their acknowledgement. The heap holds them packed, until they are numbered. | 260,000 rows for each acknowledgement | They count as they are held: 17 bytes for a `venue` trade, not 110. |
| The load script had four statements of 80,000 unanswered. | 320,000 rows for each acknowledgement | It has twenty, and a row waits 250 ms for company, so light feeds send no more statements than before. |
| A statement with no other just behind it was awaited, and the next then waited for two answers. | Twice the delay, whenever a pipeline ran dry | A connection that has pipelined does so for two more statements. |

## The window

It has two jobs: to spare the holders a flood, and to keep a light feed from waiting in the log behind a heavy one. Both are about a queue of the writer's own rows.
But it measured the whole wait, most of which is the round's and is the same for one row as for a million.

| Option | Verdict |
|---|---|
| Aim at 3 s in place of 1 | It moves the cliff, and triples what a light feed waits under overload. |
| Aim at a second more than the least recent wait, as TCP's Vegas does | A standing queue hides the least wait, and emptying it to look costs the feed its rate. Not built. |
| **Count the holders' time, and the ledger's only if it is short of credit** | Chosen. The writer applies the leader's own rule to the watermarks that it sees, so no message changes. Otherwise the window doubles with each round. |

In a large cluster the window may now reach four times its share of the heap in plain bytes, while the packed bytes stay within that share.
A flood is also measured in packed bytes there, or one paced feed would have been braked to 150,000 rows a second whenever a freeze took over 1.5 s.

A wider window can put a million rows of one extent into a round after a stall. Their random keys would not fit the 10 MiB of a slice, and every shard would ask for its share. So a round takes 400,000.

Twenty nodes of `400m` on four cores had `order.paceMillis=1200`, no cuts, ample credit and extents of 200,000 rows. One connection was offered 30,000 rows a second for 40 s, in statements of up to 10,000 with 20 unanswered.
The builds ran in turn. Every answer was right.

| | Rows a second | Due to readable, p99, s |
|---|---|---|
| 6bff118f | 7,657; 7,642; 7,619 | 46; 46; 46 |
| b480a99c | 29,659; 29,638; 29,640, all held | 2.5; 2.3; 2.3 |

That has all changes together, and others of the same day. The window alone is in `HeavyFeedTest`, on 40 simulated nodes with rounds 1.5 s apart: the longest wait for an acknowledgement is 4.0 s, at the full rate.
Before, and with the default credit, 36% of the rows got through. The new window with that credit got 69%, since the leader then takes only 40,000 rows a round.

## Where its rows lie

One node on one core took 255,000 rows a second over TLS. From 25 s on, that cost 1.74 µs a row:

| TLS and the socket | Parsing and packing | The log | Reading keys | Judging | Freezing | Compilers, the ledger and the rest |
|---|---|---|---|---|---|---|
| 0.12 | 0.31 | 0.03 | 0.16 | 0.27 | 0.29 | 0.56 |

So the way in is a ninth of a core here, and its profile is flat. It was left alone. What can be moved is the holders' part, with the scans of new rows, which that run did not have.
It all fell on the writer's group until that held half as much again as the mean: five minutes at 17 billion rows.

Now a writer that alone brings more than a group's share of the new rows sends each extent to another group. The shares come from the ledger's unfrozen extents, so no message is added.
A group that has a log of such a writer, even an empty or a closed one, is passed over. At full size that is the 19 heaviest feeds, by arithmetic.

| Option | Verdict |
|---|---|
| Every extent on a random group | An even load would send five copies in place of four, and all 112 groups would have new rows, for each step of a projection to ask. |
| Stripe one feed over several groups at once | It alone would lower the load of the moment. But a feed's order across extents takes whole writes. Not built. |

While a zone is down, no group is whole, and no writer left its own. A group now qualifies if most of its members are up, and a whole one is preferred.
The gain of moving the extents was not measured by itself.

## On 200 machines

One run of f3955352 gave 200 one-core machines the whole of the full size's rush, which their reports did not hold. In its worst 40 s the heaviest feed's node still took 254,700 rows a second, and was two thirds idle.
Over the run, the median row was acknowledged 0.7 s after it was due, and the slowest 1% after over 7 s.
That feed's slowest append took 6.3 s to be durable, while scans left some holders no idle time. So slow holders are the next limit: a writer leaves one only while the cluster is calm.

## What was not done

- **A change of extent still costs a feed one round.** Its rows go to the next extent only once those in the last are numbered. Appending them early would save only the holders' time, and a failure of the first extent would have to void the second.
- **Statements over 16 MiB are still not pipelined.** Up to 200,000 rows they could go the small way. But a large one that times out is promised to be stored or not, and a pipelined one may end in `40003`.
- **An extent still takes three entries.** Closing one and opening another could share an entry. The leader now gathers proposals into one commit, which is what they cost.
- **`LateFeedsTest`'s burst is not mended.** It offers 150,000 rows a second, and its cluster judges about 50,000. With five times the credit the rounds grew longer, and the longest wait went from 8.7 s to 7.2.
  Appends a quarter of a round apart gave 8.5 to 9.2 s over four seeds, against 8.2 to 9.6, and were dropped. So it seems to be plain overload.

## A find on the way

Moving the extents made a test of a returning zone fail, and other seeds showed that it had passed by luck: four of eight missed its limit before.
A relay that came back still had its last question to the leader open, took that for a queue, and held its row's reports for up to a second.
Such questions are now forgotten. The longest acknowledgement after the return went from between 650 and 1,310 ms to between 270 and 330, over eight seeds.
