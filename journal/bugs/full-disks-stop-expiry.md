# Full disks stopped the expiry that would have freed them

**Found by** the positions tester (a model).

**How it showed.** A burst filled three disks down to their reserve. The rows outlived their `retention`, and `EXPIRE BEFORE` was refused with `57P03`.

**Cause.** An expiry takes its number by storing a marker row, which nodes below their reserve refuse like any other. By reading, freeing also waits for extents to be frozen, which needs writable nodes.

**Fix.** A marker goes to full disks if too few others are left, and they take it. They also freeze the logs that have expired rows. Both need level 2.

**Tests.** `FullDisksTest.rowsCanBeExpired…` and `expiredRowsOfALog…`. The tester's case shows `retention` on real disks.

**Limit.** A disk that another program has filled to the last megabytes cannot make a segment or a stub.
