# One connection that awaits large statements

On 100 one-core machines, one connection that awaited COPYs of 400,000 rows (38 MB) carried 155,000 rows/s, with its node 70% idle.
A trace of its packets showed 0.7 s of receiving, and then the appends leaving in three bursts 0.4 s apart.

**The roofline** there is the network: 0.7 s to receive at 55 MB/s, about 0.25 s to send some 12 MB of blocks down the chain, and one
sync and one cut. That is about 1.05 s, or 380,000 rows/s.

| Cause | Remedy |
|---|---|
| Each statement began with a slow start | A feed's credit outlives its statement |
| Eight pieces of 2 MB could be under way | 32 |
| `Admission` let in what had been numbered in the last half second, or 12 MB. After 0.7 s of receiving that is nothing. | The window starts at its largest. A write that waits over a second narrows it to what a second would have numbered, and a prompt one widens it. |

The price is that a light feed can wait a second behind a heavy one, where it was half of one, and longer at the very start of an overload.

## Appending while the statement arrives: not built

| Way | Against it |
|---|---|
| Append to the shared extent, and report at the end | A bad row, or a client that stalls, holds up every feed behind it |
| An extent for each such feed | More and smaller segments, and a second writer for one table |
| Send blocks ahead into the holders' memory, and append them by reference | The best of the three, since numbering stays as it is. It needs a budget on every holder and a place in flow control. |

They would hide the sending, about a quarter of the time above. On one machine there is less to hide: an idle cluster of five on four
busy cores took 38 ms for 50,000 rows, of which the appends and their syncs took 8, and the last sync has to be awaited either way.
