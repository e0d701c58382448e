# A bad message beside a million rows stopped a subscription

**Found by** the connectors tester (a model).

**How it showed.** A delivery with 1,100,000 short rows and one bad message failed with `54000` without end.

**Cause.** The rejected row made it a transaction of several statements, which may not be that large while `winnow.atomic` is on.

**Fix.** A subscription's session turns that off. The delivery is still stored whole.

**Test.** `OffsetAccountingTest.aBadMessageBesideAMillionRowsBlocksNothing`.

**Cost.** Such a delivery shows over several watermarks, as one large statement does.
