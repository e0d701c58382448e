# What the fixes of 0.5.0 cost the main job

Several fixes lie on the way of a row: appends name their history, pieces are tied together, and a sole voter syncs a mark of what is committed.

`winnow bench --nodes N --rows 60M --rate 0 --readers 0` ran on one 32-core machine, at 0.4.0 (f836db7) and at aa63633 in turn, three times each.
Million rows a second, in the order of the runs:

| Nodes | 0.4.0 | aa63633 |
|---|---|---|
| 1 | 3.79, 5.21, 5.07 | 4.40, 4.92, 4.80 |
| 5 | 2.68, 3.63, 3.49 | 3.51, 3.61, 3.49 |

On five nodes no cost shows. On one, the median is 5% lower, as it was in three earlier runs at 0cc4567, which the second sync would explain. The machine
was disturbed during the first run of 0.4.0. Queries, small statements and large clusters were not measured.

At a44812f the same runs gave these rates for their last quarter:

| Nodes | 0.4.0 | a44812f |
|---|---|---|
| 1 | 4.29, 5.64, 5.33 | 5.28, 5.12, 4.96 |
| 5 | 3.30, 3.62, 3.65 | 3.88, 3.51, 3.71 |

The median is 4% lower on one node, and no lower on five. Both lie within the spread of the runs.
