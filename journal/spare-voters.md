# Spare voters let a large cluster restart without two machines

After a power cut [every voter had to answer](no-timeout-decides.md), since an entry might be on the silent one and on F that had been restored.
With nine voters and machines that fail to boot one time in a hundred, 9% of power cuts needed an operator. With 13 voters of which two may stay away, 0.03% do.

## The options

| Option | Outcome |
|---|---|
| Trust a disk that was sealed at an orderly stop | A snapshot of the disk has the seal too, and a power cut leaves none. Not built. |
| More voters, and only count the answers | Not enough. A silent voter may be a leader that is only cut off. It holds the acknowledgements that restored voters have forgotten, and can add one from a voter that has already answered. |
| **More voters, and give up the silent ones as an operator would** | Giving up already fences a voter, and makes the others answer again. With 2(F + k) + 1 voters, F + k may be given up or restored together, so k can be given up unasked. No new rule of safety is needed. |
| 2(F + k) voters, the fewest that will do | Saves one call for each entry, but the replacement of voters takes an even number for a change under way. |

Each survey counts only those that it has given up itself. Another survey's silent voter has lost nothing by being fenced, and so answers truthfully.

## What could make k too large

- **F has risen, and the survey does not know.** The logs' voters must be those that the ledger last recorded, so that F is no older than they are.
  F can also rise with no change of voters, so the record outside the folder now notes that too. If a later answer shows a higher F, the spared voters are awaited again.
- **A slow leader is fenced.** That would cost an election under overload. So nobody is spared while a majority is current.
- **One zone gets most votes.** With zones of 10, 3 and 2 nodes, nine voters outlive any zone and 13 do not. So k shrinks until a majority fits outside each zone.

A cluster that stops in the middle of a change of voters spares none, and waits as before. That lasts for a fraction of a second at each change.

Clusters below 11 nodes get none: by default all but one of their nodes vote already.

## The model

The simulator has no Raft and no survey, so the rule is tried in `SurveyHistoriesTest`, on the real `SurveyRounds`: five voters with an F of 1, where each survey may spare a different one, even a running leader.
900 random histories lose nothing. With one more spared, a scripted one loses a committed entry.

## Figures

Fifteen nodes in three zones on a busy machine were all killed, and the leader and another voter left dead. In each of three runs the first write was acknowledged 15 s after the rest were started, with every row there.
Before the release, on 504826cf and four cores, the two were the leader and a voter, two voters of one zone, and two drawn at random. The first write came after 44, 48 and 47 s, which includes starting 13 JVMs, and each node counted all rows.
On e87d3d56 the same three kinds of pair took 24, 24 and 18 s.

What four more voters cost, on 15 nodes that share 32 idle cores, in three runs each, in turn:

```sh
winnow bench --nodes 15 --memory 400m --rate 1k --feeds 15 --linger 200 --readers 0 --seconds 10
```

| Voters | A statement's p50 in the last quarter, ms | The leader's cores | All nodes' cores |
|---|---|---|---|
| 9 | 18.6, 16.5, 19.4 | 0.77, 0.70, 0.83 | 6.6, 6.2, 7.1 |
| 13 | 26.2, 17.9, 20.8 | 1.04, 0.84, 0.89 | 7.8, 7.0, 7.2 |

That is 7 to 8% of a small statement's time in two pairs, and 40% in the third. The ranges overlap, but each pair leans the same way.

What they cost the leader in messages, counted on real nodes that share four cores. One client sent ten single rows a second, for three spans of 15 s, and a patched build had nine voters.

| Nodes | Voters | Sent and received for each round | Of those, Raft's calls sent | Entries pushed | The leader's part of a core | A statement's p50, ms |
|---|---|---|---|---|---|---|
| 15 | 9 | 122 | 11 | 23 | 15 to 16% | 13 to 15 |
| 15 | 13 | 142 | 17 | 23 | 17 to 18% | 15 to 17 |
| 33 | 9 | 88 | 17 | 29 | 18 to 19% | 38 to 41 |
| 33 | 13 | 121 | 25 | 38 | 22 to 23% | 46 to 50 |

So above 32 nodes, where the leader serves only voters and relays, each spare voter costs it about eight messages a round, and the four together over a third more. With more relays that share falls.

## What meets it

It has no state beyond the voters, so amendments, expiry, closing, swaps, columns, the past, rights and backups do not meet it.
A spared voter counts with those whose full disks could not store an incarnation. A wrong clock changes nothing, since the 5 s are on the monotonic one and decide no safety.
Below level 3 there are no spare voters, since a leader of 0.7.0 would drop them again.
