# Open: repair fills the disks

**Found by** the tester of the core (a model).

**How it showed.** One of four nodes went down, with disks 86% full. Within 45 s the others had no byte free, and every write failed with `57P03`.

**Cause.** A node learns a key range without asking whether it fits: the test confirms that. By reading, copies of rows are also fetched down to the very mark at which a node stops taking new rows.

**No fix was tried.** Both should stop well above the reserve, and a learner that gives up should free its files.

**Test.** `DiskReserveTest.repairLeavesTheReserveAlone`, as a known bug. It shows more keys written than there was room for, and not the outage.
