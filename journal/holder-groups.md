# Holder groups with seats

## The problem

Groups were positions on a ring of the active members, so any change of members shifted them: 100 replacements could turn 120
holder sets into over 4,000. Key ranges had holders of their own, chosen by load, and one more node halved every range. A lost node's
copies all went to one other node, at that node's rate limit.

## Where the groups live

| Option | Result |
|---|---|
| Derive them from the members, a newcomer taking the place of the oldest retired id | Members do not record whether a node joined before or after another left. Retiring an old node would pull a newer one out of its group. |
| Rendezvous hashing | Stable, but it makes as many sets as there are extents. |
| Store them | Chosen. `Seats` is part of the cluster's state, `SeatPlan` is a pure function, and the leader proposes its result. |

Nodes that are too few for another group stand by. That idles up to four nodes, a sixth of a cluster of 24 and under 1% of 600.
Groups of six would use them, but then a group is no longer one set of holders. Key ranges follow groups only from six groups on,
so that at most an eighth of the judging capacity is idle.

## One group for rows and keys

Service stops when all five nodes of any set that holds something are down, or five of nine voters. For 600 nodes failing at random:

| Down | 113 groups hold both | 120 groups and 600 other sets for ranges | The same after one more node had halved all ranges and they had spread |
|---|---|---|---|
| 1% | 2 in a billion | 8 in a billion | 14 in a billion |
| 5% | 0.005% | 0.019% | 0.03% |
| 10% | 0.18% | 0.70% | 1.2% |

These are sums of hypergeometric terms, so upper bounds. The voters alone are 0.08% of the last row. Sharing the sets also puts a
range's copies in one column of the grid.

Each group has five ranges, not one. One would mean fewer answers a round, but a new group could then take only halves and wholes,
and a node with several cores would judge on one.

## Splitting

Ranges are halved widest first, and only until there is one for each node. So widths differ by up to two, and in `PlacementTest` the
fullest node stays under 1.4 times the mean. Adding nodes there rewrites under 2.5 times their share of the index: one part moves, and
one is split in place.

## Repair

Few sets and repair by many nodes pull in opposite directions. Repair therefore has two stages. Up to eight nodes of other groups each
take a lane of the lost node's extents, which restores the copies. Then the seat's new holder fetches them slowly, and the stand-ins'
are dropped. That moves the data nearly twice, but the time at risk is that of the first stage. The four surviving holders are then
the limit: 14 GB in 30 s is 117 MB/s from each. Eight fetchers at the default 128 MiB/s would need 13 s.

On 70 two-core machines under 500,000 rows/s, a node with 6.5 GB was destroyed: all but 4 of 316 missing copies were made in 31 s, while its key ranges were rebuilt too. That is
26 MB/s a helper, and misses the aim. The last four took over 40 s more. Ten new nodes were then taking whole lots for balance, which can fill all their slots for a minute, and the
logs show no other cause. Missing copies now have slots of their own. That was tested in the simulator only.

A holder that is only down stays listed while it has its seat. Dropping it, as small clusters do, would have it delete everything on
its return and then fetch it again.

Moving a segment between groups needs no new protocol. The light group's first member adds its copy, the planner sees a light group
with a foot in the set and adds the rest, and the old group is dropped once the new has vouched.

## Stragglers

With `judge.replaceAfterMillis` at 3 s, key ranges once kept moving for three minutes on a busy machine. A node that fell behind was left out for only that long, so nodes that fell
behind in turn never counted as many, and each move loaded the next. Stragglers are now remembered for ten minutes whatever the setting, and the same one is left out four times as
long each time. In `StragglersTest` five nodes in turn cause moves for 12 s and then none for an hour. Ignoring short settings instead would only have slowed the cycle.

## Outages

With a zone down, every group lacks one or two members, and repair would copy a third of all data among the nodes that already carry
half as much again. `Absences` lets time pass 30 times slower while more than F nodes and a tenth of all are down. A fixed longer wait
during an outage was rejected: when the zone returns, the count falls below the threshold and every straggler is overdue at once.
