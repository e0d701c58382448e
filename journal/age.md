# What grows with the number of segments

## The problem

Every segment is in every node's ledger state, and 0.3.0 walked them all: to plan each read, and each second in repair, health and
the janitor. Slow feeds made a segment an hour each, whatever its size, and an open extent kept 12 bytes for each round.

## First, no more walking

| Change | Gain |
|---|---|
| A table's segments are a persistent tree whose nodes sum up ids, sequence numbers, rows and times (`Segments`) | A read of new rows, or of one day, visits what it finds. Two versions are compared by their unshared nodes. |
| The state keeps sums for each holder set | Loads, redundancy, `sys.nodes` and the test for repair work cost the number of sets. |
| Repair and the janitor follow the changes between states | They walk segments only while the node has a part in mending or balancing. |
| A segment's entry has the span of its winners' times | The coordinator leaves it out without asking anyone. Losers are not in the span, since one resend in 200 would stretch every span over all history. The holder that checks the segment checks the span. |
| `count(*)` over many segments takes their counts from the ledger | Only unfrozen extents are read. |
| Sequence numbers are packed, and adjoining rounds merge | Under 4 bytes a round in `SeqMapTest`, and none for a writer that is alone. All unfrozen extents share 4 million rounds. |
| Segments are stored as differences | 22 bytes each in the run below. |
| An extent with under 65,536 rows closes after a week, not an hour | Up to 168 times fewer segments from slow feeds. One that gets a statement a second beside 600 other writers reaches its share of rounds in two hours, so it gains only twofold. |

### Measured

One node of 2 GB, limited to 4,096 open files, with 16 tables of one-row segments in a RAM disk, restarted before each column, with the
cache off. Single runs on a machine with about eight runnable threads a core, so the times are high and noisy.

| | 40,000 segments | 400,000 |
|---|---|---|
| Look-up, p50 | 3.8 ms | 3.4 ms |
| Report on one day (100 segments), p50 | 12 ms | 14 ms |
| `count(*)` of one table, p50 | 3.8 ms | 1.8 ms |
| `sum(v)` of one table, which opens each segment | 0.11 s | 0.81 s |
| Restart, to the first look-up | 9.8 s | 10.2 s |
| Cores in use, 15 to 45 s after the restart | 0.15 | 0.17 |
| Live heap | 31 MB | 120 MB |
| Snapshot | 0.9 MB | 8.9 MB |
| Descriptors, at most | 1,134 | 1,134 |

## Then, segments leave the state

The state still took 22 to 35 bytes a segment on disk, 95 in every node's heap and 115 more on each holder. Ten years of 600 slow
writers are 313,000 segments, and 2^40 rows another million: together over 32 MB.

The hard part is the look-up. The key index names an extent and nothing else, and the ids of different groups interleave.

| Option | Why not, or why |
|---|---|
| One list for each group and table, which its holders expand | An id could be in any of 113 lists. It needs the group in the key log, which changes the index's format, and a new protocol for every read. |
| The same, with a Bloom filter of ids in the ledger | Still 1.25 bytes a segment on every node, and a day's plan asks all 113 groups. |
| Lists by table and range of ids, with each segment's holders | One fetch finds an id. But every replaced node would rewrite every list. |
| **The same lists (volumes), naming a lot in place of holders** | The ledger maps lots to holders, so lists never change. The coordinator expands them, and reads, tiling and the key index stay as they were. Chosen. |

A lot is the ledger's summary for a group and table: holders, row counts and a digest. The bounds are the volume's. The entry that adds a volume
recomputes the list's checksum from the state, so a list cannot differ from what the ledger had. The digest is a sum over file names. A holder thus checks
all its files without fetching anything, and serves no archived segment after a start until it has.

- An extent that is frozen after its neighbours were archived would stretch its volume over a week of ids. Such extents get volumes of their own.
- Lots never merge, so a table is not archived while its holders are changing, unless it has eight volumes' worth.
- A holder keeps the names of its segments in two arrays, and a handle only for those in use.
- A writer that skips states may find its extent archived. It reads the volume before it decides that its rows were not numbered.

Two guesses were wrong. One cache of whole lists served look-ups too, and over 400,000 segments they missed two times in three: 1.53 ms against 0.45. They now
have a cache of ids and lots, at 16 bytes a segment. And an idle node of 600 spent 6 to 10 ms a second, more with age, because F was counted from all members, retired ones too, for
each holder set. The cluster now keeps its active members.

### Ten years

`winnow simulate age`: 600 writers on 50 tables, 20 of them heavy, and any one node replaced each week. Every change is a real command, and the real planners
choose groups, volumes and repairs. One group's member then runs the real store, repair and planning on a simulated disk. Times are one thread's CPU, the least of seven.

| Years | 3 | 6 | 10 |
|---|---|---|---|
| Rows | 2^38.3 | 2^39.3 | 2^40.07 |
| Segments | 419,228 | 838,457 | 1,397,428 |
| Of them in the state | 89,500 | 78,649 | 66,228 |
| Volumes; lots | 322; 3,616 | 742; 4,174 | 1,300; 4,174 |
| Holder sets (113 at first) | 113 | 113 | 113 |
| Snapshot | 2.7 MB | 2.5 MB | 2.2 MB |
| Idle work, a second | 0.67 ms | 0.76 ms | 0.72 ms |
| Planning one day with nothing cached (two volumes at most) | 0.71 ms | 0.75 ms | 0.66 ms |
| Segments on the holder | 3,688 | 7,378 | 12,296 |
| Its restart: the snapshot, and listing and checking its files | 76 ms | 96 ms | 120 ms |

It stamps no times, and has no key shards and no Raft.

### Real processes

`scripts/many-segments.sh`: as in the first table, but with pgbench and after a warm-up. Single runs on three cores of a machine with a load of about 200. Medians.

| | 40,000 segments | 400,000 |
|---|---|---|
| Look-up in any table; in one | 0.85; 0.38 ms | 0.62; 0.43 ms |
| One day of any table; of one | 6.0; 3.7 ms | 7.6; 6.1 ms |
| `count(*)` | 0.34 ms | 0.41 ms |
| Restart, to the first look-up | 6.0 s | 7.3 s |
| Cores in use, 15 to 45 s after it | 0.15 | 0.14 |
| Live heap | 37 MB | 57 MB |
| Descriptors, at the end | 1,123 | 1,123 |

Two earlier pairs gave 2.2 and 1.8 times for one day of one table, and 5.4 and 1.2 times for its look-ups. At the smaller size that table's segments
nearly all stay open, and at the larger each is opened anew. The snapshot at 400,000 is 0.45 MB.

## What still grows

- The state, by one volume for 1,024 segments, and by each retired member: about 100 bytes of heap each. Volumes of volumes would end the first.
- A holder's start, by about 5 µs for each of its own files. Small segments are not packed into one file.
- A scan of all history names each segment, and moving a lot reads all of its table's volumes.
