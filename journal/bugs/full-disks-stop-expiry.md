# Open: full disks stop the expiry that would free them

**Found by** the positions tester (a model).

**How it showed.** A burst filled three disks down to their reserve. The rows outlived their `retention`, and `EXPIRE BEFORE` was refused with `57P03`.

**Cause.** An expiry takes its number by storing a marker row, which nodes below their reserve refuse like any other. By reading, freeing also waits for extents to be frozen, which needs writable nodes.

**No fix was tried.**

**Test.** `FullDisksTest.rowsCanBeExpiredToMakeRoom`, as a known bug. It shows the statement, and not `retention`.
