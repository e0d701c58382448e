# What grows with the number of segments

## The problem

Every segment is in every node's ledger state, and 0.3.0 walked them all: to plan each read, and each second in repair, health and
the janitor. Slow feeds made a segment an hour each, whatever its size, and an open extent kept 12 bytes for each round.

## What was done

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

## Measured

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

## What still grows

The state does: by 22 to 35 bytes a segment on disk, 95 in every node's heap, and 115 more on each holder. Ten years of 600 slow
writers, each on one table, are 313,000 segments. But 2^40 rows are another million, and together they pass 32 MB. A scan of all
history still names each segment.

Segments from 0.3.0 have no span of times, and a late winner widens its segment's. Both are pruned by their holders, as before.

## The design that would end it

It is not built. The ledger would keep, for each group and table, only a list of *volumes*.

1. A volume is an immutable file on a group's five nodes that lists up to 4,096 of its segments: the same fields as now, in the same
   page form. Small segments may be packed into it byte for byte, each with its own checksum.
2. One member builds it from the ledger's own entries, and the others fetch, sync and read it back, as with a segment.
3. One entry replaces those segments by the volume's checksum and sums: ids, sequence numbers, times, rows and losers. The ledger
   rejects it unless they equal its own, and the holders are still the group. A volume is thus a leaf of `Segments` whose content is
   elsewhere, and volumes of volumes bound the state for good.
4. A plan names volumes. The holder expands one, and its answer covers all of the volume or none, so the tiling stays exact. A holder
   whose volume fails its checksum does not answer.
5. Repair and balancing move whole volumes. The key index names an extent, and ids of different groups' volumes overlap, so a look-up
   needs the group as well: a new field in the key log, or a Bloom filter of ids for each volume.

Step 5 changes the key index's format and step 4 the protocol of every read, which is why the cheaper changes came first.
