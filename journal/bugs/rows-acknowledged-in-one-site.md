# Rows were acknowledged with all their copies in one site

**Found by** the tester of clusters over three zones (a model).

**How it showed.** Three sites had five nodes each. One node lost its links to the other two sites, and its feed went on. When its site was destroyed 12 s later,
the table could not be read: all five holders of an extent had been in that site. No alarm had said so.

**Cause.** Zones were only a preference. The node still changed the ledger through its neighbours, left out the holders that it could not reach, and filled up from its own site.
All that it checked was F + 1. Freezing, restores, volumes, pages of times and the keys of passwords counted in the same way. Repair could drop the only copy in another site
while its holder was down, or rely on that copy unread. A key range on a group of one zone stayed there.

**Fix.** `ZoneRule` says once that no zone has all copies of anything, and all of those places ask it. So do `settled`, `sys.stops` and three new alarms.
It binds with three zones and F + 1 active members outside each, so it can still be met with one site or any F nodes down. A writer falls back on a slow or shunned holder in another site before it refuses.
Repair closes an open extent that lies in one zone, and copies it, which also mends what 0.6.0 left.

| Tried or considered | Outcome |
|---|---|
| Count only the zones that are up | Being up is a hint. A wrong mark would decide where rows are safe. |
| Bind with two zones too | The zone with most voters serves alone today, and would have to refuse writes. |
| Have the ledger reject such an extent | It changes the effect of an existing entry, which nodes of 0.6.0 would still accept. |
| A test with one write from the cut node | It was refused without the fix too. The writer takes a while to give up on all ten nodes of the other sites. |

**Tests.** `ThreeZonesTest`, `GatheredInOneZoneTest`, `ZoneHealthTest`, `PlacementTest.aRangeOnAGroupOfOneZone…`, and three tests in `RepairPlannerTest`.

**Cost.** A node that reaches only its own site refuses writes, and so do all while the disks of two sites are full. Rows and key ranges on a group of one zone get a sixth copy.
With healthy sites of one size the holders are the same as before, and no message is added.
