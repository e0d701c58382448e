# Keys filled a node that took no more rows

**Found** among the known issues of 0.6.0.

**How it showed.** While others loaded, a node below its reserve went on adding keys, until the ledger had no room.

**Cause.** Key shards never asked for room.

**Fix.** Below half of the reserve, a shard pauses if two other copies can judge, and below a quarter if one can. After 30 s its range moves to a node with room.
While all copies of a range are below half, writers refuse rows.

**Not chosen.** Pausing every shard. The watermark would stand, and no expiry could take effect.

**Tests.** `DiskReserveTest.keysGoTo…` and `rowsAreRefusedUntil…`.

**Cost.** Rows can be refused for 30 s and the time of a move, although other nodes could hold them. A paused copy checks no verdicts.
