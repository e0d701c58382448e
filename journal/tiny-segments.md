# The tiny segments that a crash leaves

With 3,000 active tables and five nodes that write to each, a crash left about 15,000 tiny segments: every open extent is closed and frozen. **Nothing is built yet.** These options were weighed by reading, and none was measured.

| Option | What it saves | What stands in the way |
|---|---|---|
| One writer for each slow table | Four fifths | A hop for every small statement, and a second node whose death puts it in doubt |
| A writer that returns goes on with its open extents | Nearly all after a restart of all nodes. Nothing for extents that are written while a holder is down. | See below. |
| Opening a closed extent again | Nearly all | Writers in doubt, repair and freezing all rely on a closed extent's length being final. |
| Merging segments | All, later | The key index and the exclusion sets address a row by its extent and offset. |
| Smaller volumes once many tables have many segments | Only the ledger's memory | The files stay, and reads of small tables would fetch volumes. |

The second looks best. An extent can go on if every holder's log is exactly as long as the ledger's count, since no report of the old process can then be under way. An old append may still arrive late, so a holder must refuse a block that differs from the one it has at that place.
The leader would have to leave small extents of a down writer open for a while, which delays their repair. That changes the write path's rules, and needs the simulator's power losses and old disks first.

## Measured, and a second look

All nodes were killed after each had written one row to every table. They shared three cores, and each figure is from one run.

| Nodes | Tables | First read | First write | All extents frozen | Segments |
|---|---|---|---|---|---|
| 5 | 100 | 11.5 s | 12.1 s | about 12 s | 500 |
| 5 | 3,000 | 17.7 s | 18.7 s | 50 s | 15,000 |
| 3 | 3,000 | 7.9 s | 8.5 s | 30 s | 9,000 |

So the tables add under 7 s to a restart, and a write takes at most 0.6 s while their extents are frozen. The 36 s of 0.7.0 were measured on another machine, before `AbandonedExtents` closed them a few at a time.

Going on with open extents has one more obstacle than the list above. A log that a holder opens again takes no rows, because after a crash or a failed fsync its file may show bytes that are not on the disk.
Equal lengths therefore prove nothing, and each holder would have to write its log anew. That costs the same syncs as freezing it, so only the number of segments would fall. It was not built. `TinySegmentsTest` shows the segments as a known bug.
