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
