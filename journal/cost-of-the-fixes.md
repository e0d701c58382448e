# What the fixes of 0.5.0 cost the main job

Several fixes lie on the way of a row: appends name their history, pieces are tied together, and a sole voter syncs a mark of what is committed.

`winnow bench --nodes N --rows 60M --rate 0 --readers 0` ran on one 32-core machine, at 0.4.0 (f836db7) and at 0cc4567 in turn, three times each.
Million rows a second, in the order of the runs:

| Nodes | 0.4.0 | 0cc4567 |
|---|---|---|
| 1 | 4.08, 4.87, 5.04 | 4.62, 4.62, 4.22 |
| 5 | 2.84, 3.36, 3.22 | 3.51, 3.48, 3.18 |

On five nodes no cost shows. On one, the median is 5% lower, which the second sync would explain, but it lies within the old version's range. The machine
was disturbed during the first run of 0.4.0 and the last of the new code. Small statements, look-ups and large clusters were not measured.
