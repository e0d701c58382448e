# A sink went on from a position that no longer stood for its rows

**Found by** a tester (a model), as two leads. Both repeated on a real node with MinIO and pyiceberg. No release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A node was put back to a copy of its folder, and got the rows 7, 8 and 9. Its sink stopped, was made again, and wrote only 9. | A new sink took any position of its own table that the watermark had passed. That one was of the lost history. | The ledger keeps the highest position that a table's dropped sinks gave each target. A higher one stops the sink. |
| An Iceberg table was rolled back by one snapshot. The sink went on, and that snapshot's row was missing for good. | The position is a property of the table, which a rollback leaves as it is. | Another property numbers the sink's last snapshot. The sink stops unless the current one descends from that. |

**Cost.** One catalog property for each target that a table's sinks have left, until the table is dropped.
A rollback goes unnoticed if another engine then writes a snapshot, and lets both that one's parent and the sink's last one expire before the sink's next commit. It then looks like a compaction.

**Tests.** `SinkSuccessionTest.aPositionOfALostHistory…` and `LakeSinkTest.aSinkStopsWhile…`.
