# A rejected message or a loss got no row

**Found by** the feeds tester (a model).

**How it showed.** After `NAME_rejected` had expired, 500 lost messages went unreported. So did a bad message that differed from an earlier one only in its key.

**Cause.** A row that lost to an expired one was taken for stored, since no other winner showed. Messages were compared by value alone.

**Fix.** A row moves to the next microsecond until it shows. Keys and headers are compared too.

**Test.** `OffsetAccountingTest.aRejectedMessageGetsItsRowPastAnExpiredOneAndOneWithAnotherKey`.

**Cost.** One more commit for each expired row in the way.
