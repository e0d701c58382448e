# Quick cuts

## The problem

An acknowledgement waited for a round. A round costs every node some fifty messages, so on 600 machines they are 200 ms apart, and a small
statement took 200 to 350 ms. A connection that awaits each statement is bound by that.

The floor is two syncs and six messages in turn: about 1.5 ms on 5 nodes, and with relays and zones perhaps 8 ms on 600.

## The design

The ledger's order has a *tail*: rows that are numbered and in no round yet. The leader's entry may extend it, seal it into a round, cover
rounds, or all three. An entry that only extends it is *quiet*.

| What a cut must not cost | How |
|---|---|
| A message for each node | The leader and the relays push a quiet entry only toward its writers. Others get it with the next entry or pulse. |
| A wait for readers and holders that lack it | It leaves the state's index as it was, so no request names it. A linearizable read waits for the last other entry. Only fresh reads and backups wait for the log's end. |
| Wake-ups | Only the writer subscribes to quiet entries. |
| The 5 s promise | A tail is readable only as a whole, so it never grows past what may be acknowledged. A larger statement gets the next round. |
| Work for each slice on every node | A tail has at most 500 slices in a round of 200 ms. |

## Options

| Option | Verdict |
|---|---|
| Each cut is a round, and shards take several at once | Each copy still answers each: 300,000 verdicts a second on 600 nodes. |
| Commit lengths at once, and number them with the round, one slice for each extent | Wrong. A row that was acknowledged before another was sent must have the lower number. |
| Receipts to the writers, and no quiet entries in any node's state | A second way to learn of numbers, beside the one that failover rests on. |
| Each sender of an index lowers it to the last shared entry | Ten call sites, and any that was missed would wait 200 ms without a sign. |

## What was measured

Simulated, 120 nodes of one core each, 200 feeds with 10 statements a second each. Raft is a model there, and its cost is left out.
Milliseconds from sent to acknowledged at the median, and the longest standstill, over four seeds:

| Slowness | Without cuts | The first version | Now |
|---|---|---|---|
| 1 | 116; 100 (one seed) | 12; 200 (one seed) | 18 to 19; 200 to 300 |
| 4 | 122 to 128; 300 | | 27 to 34; 300 to 400 |
| 7 | 137 to 251; 500 to 600 | | 54 to 357; 500 to 600 |
| 12 | 690 to 3,803; 1,100 to 3,200 | 2,587 to 3,813; **3,500 to 5,800** | 786 to 3,315; 1,100 to 2,800 |

On 600 simulated nodes, with one seed, the median fell from 117 ms to 21 and p99 from 218 to 175. The median node sent no more messages. From
acknowledged to readable, p99 rose from 201 ms to 432, since that time now includes the wait for a round.

The first version made overload worse. The first guess was the cuts themselves, so they now stop while rounds are slow. That hardly helped. The
cause was that relays gathered reports for 2 ms in place of 15, which swamped the leader. A relay now hurries one bundle for each entry that it gets.
Before the tail's slices were bounded, 2% of lost messages on 50 nodes gave a standstill of 23 s, against 4 to 11 s with the bound or without cuts.

Real processes, 5 nodes on 4 cores of a machine with 60 to 150 runnable threads, so all times are many times a quiet machine's. Single runs:

| Load | Without cuts | With them |
|---|---|---|
| Five connections that await single rows: statements/s; p50 | 173; 24 ms | 247; 17 ms |
| 1,000 rows/s from 200 senders: p50; cores, with the compiler's 0.6 | 69 ms; 3.1 | 52 ms; 3.1 |

In the second, cuts saved no processor time, since rounds followed the writers' beat of 32 ms anyway. Rounds of 60 to 80 ms while no client
awaits them then took 23,100 wake-ups a second to 18,900, and 3.2 cores to 2.7. The profile is flat, at over 100 µs for each wake-up, and Ratis has a
sixth of them. `LogMachine.flush` no longer shows. **Neither 3 ms nor 0.7 cores is reached.**

## Many resends

The leader kept each round's answers for 10 s, to compare late ones. It now drops a range's once all its copies agree. And each round copied every
live set that it added to, on every node: by arithmetic 380 MB a second with 600 extents of a million rows. The older containers are now shared.

With one row in five resent, unpaced at about 400,000 rows/s on 5 nodes of 512 MB, the leader had 65 MB of live heap against the others' 51 to 66,
and 0.3 MB of it in verdicts and bitmaps. While a node is down its ranges' answers stay for the 10 s: with a zone down at 15 M rows/s, about 150 MB by arithmetic.
