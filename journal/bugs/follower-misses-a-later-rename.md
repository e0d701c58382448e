# A job counted rows twice if the copy was renamed only after the drop

**Found by** the query tester (a model).

**How it showed.** One transaction made a copy and dropped the table, and a later one renamed the copy. A job that followed `_seq` got 2,000 for 1,000.

**Cause.** A table that is made with rows leaves a placeholder in its name's history. It was recognised only by its end, and here the dropped table's meaning ended at the same number.

**Fix.** Only the name that the table was made with has a placeholder.

**Test.** `FollowingJobsTest.aPositionOfAnEarlierTableIsRefused`.

The tester of the query fixes (a model) then got the same by renaming the new table away and back, which joins the placeholder with the real meaning. After such a rename it counts as real.
