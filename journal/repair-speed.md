# Repairing many small segments, and balancing

## The problem

On 3 nodes with 2 saturated cores, a wiped node gained 8 segments a second, and missed the two minutes that the promise
check allows. To look at it alone: 3 nodes on 2 cores with `extent.rows=1000`, 1,200 segments loaded, then
`winnow promises --url` as the load, and one node wiped after 25 s.

| Suspect | What was seen |
|---|---|
| The throttle | No. A file of under 1 MB was not throttled at all, which was a bug of its own. |
| Four fetches at a time, on one thread | Part of it. With 32 at a time on four threads, the copying fell from 21 s to 15 s. |
| A ledger entry for each segment | No. Entries that are proposed together share an fsync, and the same code moved over 500 a second on 4 cores. A command that moves many segments was not built, which also spares a new stored format. |
| Checking the file | **The main cause.** In 12 thread dumps, 28 of the 42 busy transfer threads were closing the mapping, and 8 were in fsync. |

Closing a shared mapping makes the JVM shake hands with every thread, so it waits until each running one has had a turn on a
core. The busier the machine, the longer that takes. Files of up to 2 MB are now read into memory that one thread owns, which
closes at once. The scrubber checks them the same way.

With `store.openSegments=16`, which the check draws, the repair loop also closed idle segments itself, one handshake each. That
has its own thread now.

| Other ways to avoid the handshake | Why not |
|---|---|
| Leave small mappings to the collector | An idle scrubber makes no garbage, and would run into the limit on mappings. |
| Check a heap array | The scan's code would see a third kind of memory. |

At first, 32 extents of up to 65,000 rows could be under way. Then a node that had just outlived three others ran out of direct memory in a long run. That this was
the cause is not shown, but several nodes pulling 32 MB each from one survivor could be. Now only extents of under 4,096 rows go 32 at a time.

All fetches of a node now share one throttle. Before, each had a quarter of the rate, so one large file alone was slower than it had to be.

One run each, on two cores of their own, with `store.openSegments=16`:

| Build | Segments a second | From the wipe to no missing copy |
|---|---|---|
| 0.1.0 | 80 | 24 s |
| After | 160 | 12 s, of which 4 s to start the node |

That is twice as fast, which is less than was aimed for. The 8 a second was never reproduced. That run also had the slow `_differs` query on its
cores, since fixed. In a later run of every fault on 3 nodes and 2 cores, the wipe healed 4.3 s after it was lifted. Busy transfer threads
now mostly wait in the file's fsync (14 of 17 samples), and two thirds of the threads are idle, so the two cores are the likely limit.

## Balancing

A node that joined stayed empty of history. Moving a copy already took two entries, an addition and a drop, so balancing needed no new
command: a light node adds itself, and the planner, which sees one copy too many, drops the fullest holder's.

| Choice | Reason |
|---|---|
| The light node pulls | As in repair, nobody hands out work, and the rate is limited where the bytes land. |
| It asks the planner whose copy would go, before it fetches | So zones are respected by the same rule, and it never fetches a copy that would be dropped again. |
| A segment moves only if that narrows the gap | The sum of squared loads falls with each move, so moving ends. |
| One light node for each holder set | If any could take from any, nearly every moved segment would get a set of its own. Many sets mean more ways to lose all copies of something. |
| Rows, not bytes | The ledger has no sizes, and adding them would change a stored format. Tables of very different widths can leave the disks uneven. |

In the simulator, 5 nodes grown to 9 end within 80 to 130% of the mean, in three zones, and then stay put. Half of the
simulator's seeds balance eagerly under faults.
