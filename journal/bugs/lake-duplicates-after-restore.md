# After a restore, an Iceberg table got keys twice

**Found by** the second tester of sinks (a model), with MinIO and pyiceberg. No release had it.

**How it showed.** A sink had written rows that came after a backup. On the restored cluster, a sink to that URL with the backup's watermark as `start` stopped, and advised a later start.
With `start latest` it went on. The feeds resent the lost rows, those won again, and the lake had their keys twice.

**Cause.** The only guard was that a position may not go back. A restored cluster numbers its rows far above the old one's, so any later start passed it.

**Fix.** A sink stops if its lake's position lies in the gap that a restore has left in the numbers, whatever its start. It needs a new URL.
A Kafka sink takes such a start as before, since its consumers can undo rows.

**Test.** `LakeSinkTest.aLaterSinkGoesOnOrStopsButAddsNoRowTwice`.
