# The shuffle, and how shards catch up

## Push once, then pull

Keys are pushed without acknowledgement, and a shard pulls what is overdue from another holder. Acknowledging each
delivery would double the messages of every healthy round, and would still need a pull for a restarted shard. Sending
from two holders always would hide a pause entirely, but doubles the shuffle for ever to save 150 ms rarely.

On 5 nodes at 400,000 rows/s (`winnow bench --rows 16M --keys random --readers 0 --disturb ...`, 9 cores), the longest
time from acknowledged to readable was 213 ms with a node killed, 278 ms during a replay of 5 M old keys, and 210 ms
with one key resent 5 M times.

## Pulling made overload worse

A pull costs its holder a pass over the whole slice, for one range of it. With 20 cold nodes on 8 cores, senders ran over
150 ms late, so every copy of every range pulled, on the thread that also sent new rounds, and pulled again while its
request was still queued. That was 1,219 pulls a node in 30 s, and acknowledgements 20 s late.

Since eee9225 a second holder stands by in clusters of every size, which at worst doubles the shuffle. A shard pulls only
after five times as long, and longer for a large round, unless both holders seem down or it refused the slice itself. Pulls
are answered on their own thread, and repeated at doubling intervals.

Two runs of that load followed, at 100,000 rows/s with readers. In the first the ledger began a new term, and
acknowledgements were still up to 19 s late, though the shuffle was no longer among the busiest threads. The second, on
later code, pulled no slice and acknowledged within 3.6 s. Neither held the rate: the benchmark saw rows up to 17 s after their
acknowledgement, and the compilers took 40% of the CPU.

## One node's cores

One thread split all of a node's slices, and a round waited for it. A slice of over 16,384 rows is now split on up to
four. Freezing, with four threads, was the largest cost of one node, at 25% against 17% for the shuffle and the shards; it now has
up to eight. The four shards were far from busy, so their number stayed.

`winnow bench peers --rows 40M` on 16 cores took 6.8 M rows/s with the first change alone, and 7.9 M with five times the
window of unjudged rows and ten times the backlog. On 5 nodes and 8 cores, unpaced, the last quarter of 70 M `venue` rows cost 1.99 CPU-seconds
per million, with many other changes in. Judging was 27% of the profile and freezing 17%. No method of either is over 3.4%: the
filter's cache miss leads, then the memtable's, then merging.

## A shard's bounds never change

A split could share the parent's files, and so be instant, but then every search, merge and checkpoint must know about
ancestors. Instead the halves are learners that read the parent's key log, like any copy that is behind. A split costs
one rewrite of the shard, in the background, and needs no code in the index.

With 100 M `venue` rows on 5 nodes and 9 cores, timed from the start command until the key logs were back to 99% of their size:

| What was deleted | Time |
|---|---|
| One node's three shards, 60 M keys, rebuilt from siblings | 7.2 s |
| Every shard of every node, rebuilt from raw rows | 33 s, of which `cluster up` took 8.7 |

## Two hops

One hop is up to N messages from each writer a round. Over 32 nodes, deliveries go through a grid instead. The relay
keeps no state and waits for nobody: it forwards whatever it has after 20 ms, so a late sender delays no other slice.

Simulated, with 200 feeds; messages are sent plus received, of all kinds but Raft's:

| Nodes | Pauses of up to 1 s | Messages/s a node, p50 and max | Acknowledged to readable, p50 and max |
|---|---|---|---|
| 200 | none | 701, 1,268 | 100, 200 ms |
| 200 | each node once a minute, shards pull | 849, 1,763 | 199, 305 ms |
| 200 | the same, a second holder stands by | 812, 1,739 | 198, 201 ms |
| 600 | the same | 451, 1,540 | 200, 415 ms |

These runs are 4 or 5 simulated seconds, so their tails are thin. The 600-node rounds are longer, hence fewer messages.

## What went wrong

- A copy was called struggling after one look that found it behind. A shard that is reopening after a full disk counts as
  at zero, so 5 s of full disk cost a node all its shards for ten minutes. The promise checker found it. It now takes two
  looks, and the first ban is 30 s.
- Balancing moved only a range's most crowded copy, so with three zones a node that was alone in its zone kept any load.
  Growing 1 node to 60 left one over 1.4 times the mean.
- A replayed row that the index lacked was passed over, as it must be for a dropped table. But an index from a history
  that the ledger does not have, such as a folder copied while the node ran, then let duplicates through. Now it is rebuilt.
