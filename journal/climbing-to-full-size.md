# Climbing to the full size

## The questions

[The last run on 600 machines](projections-on-many-machines.md) has the table from which this work starts. Its machines mostly waited, for a few that were full.

1. Does a tenth of the workload, with `random` keys, hold on 60 machines: cold, warm, after a restart of all, and through a killed leader and a lost zone? Which machines are full, and with what?
2. After the changes that this suggests, does a third hold on 200 machines, with all its readers active? That is the smallest size at which the voters and relays hold no rows, as at full size.
3. If so, does the full size hold?

One machine cannot say. Nodes that share cores hide which of them sets the pace, the rows take terabytes, and the cost of a packet is that of loopback.

The third held on 200 machines, cold and in the rush, before the 600 were started. Only they can say whether the leader, the corners and 64 slices keep up with 40 billion rows.
