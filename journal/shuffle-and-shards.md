# The shuffle, and how shards catch up

## Push once, then pull

Keys are pushed without acknowledgement, and a shard pulls what is overdue from another holder. Acknowledging each
delivery would double the messages of every healthy round, and would still need a pull for a restarted shard. Sending
from two holders always would hide a pause entirely, but doubles the shuffle for ever to save 150 ms rarely.

On 5 nodes at 400,000 rows/s (`winnow bench --rows 16M --keys random --readers 0 --disturb ...`, 9 cores), the longest
time from acknowledged to readable was 213 ms with a node killed, 278 ms during a replay of 5 M old keys, and 210 ms
with one key resent 5 M times.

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
