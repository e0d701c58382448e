# A nearly full node refused ordinary statements

**Found by** the operator's tester (a model). With 45 MB free on one node of three, 170 of 192 statements of 0.5 MB from 48 feeds failed with `53100`. No release had this.

**Cause.** The fix of [spools that fill a disk](spools-eat-the-reserve.md) refused every spool below half of the reserve. But small statements need one as soon as the clients' memory is busy.

**Fix.** Below that line a long message waits for memory instead. Rows are still spooled, and all spools together leave as much as they take, and at least the room that an expiry leaves.

**Not done.** Rows could wait for memory too, but they hold some already, so feeds would wait for each other.

**Test.** `FullDisksTest.aNearlyFullNodeSpools…`, `aLongMessageThatFindsNoDisk…`, `SpoolTest`.

**Cost.** On such a node, a sender that stalls within a long message holds its memory, and others can wait for it. Rows that fit neither in memory nor in that share are refused, where 0.6.0 went on to the disk's last byte.
