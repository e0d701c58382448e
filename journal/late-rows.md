# Late rows no longer widen a segment's times

The ledger had one least and one greatest time for each segment. One row in a thousand is years late, so every segment's span began years ago, and a report on an old day
listed every later segment: the first day's listed all 122 of a test table, and that of day 24 listed 20. The holders then skipped them by their blocks, at 260 to 460 µs each.

| Option | Outcome |
|---|---|
| Leave out the rarest times, and list those rows apart | Exact for any strays, but the ledger would hold a list for each segment. |
| Two whole spans | Two more words for each segment in every volume, and so a second format of volumes. |
| **One gap, in 32 bits** | Chosen. It fits beside the column's number, which had a word to itself. |

The gap's ends are distances from the least and from the greatest time, as floats of 16 bits that round outward. So the day's own rows, which lie near one end, are bounded to a 500th of their width however old the strays are.
The freezer finds the gap in the pass that it already made, by keeping the extremes of bands that widen with their distance from the first time. The other holders check it by the same pass.

With strays both before and after the day, only the wider gap is kept. Strays that fall on other days of the table keep those days' reports asking, as they must. A span from before level 3 has no gap, and is never rewritten.
The span of expired rows has none either, so what a read of the past is refused for has not changed.

**Gain.** In `LateRowsTest`, a report on the second of 20 days lists 1 segment, where it listed 19. It was not timed.
