# A standby whose view was replaced refuses a whole restore

**Found by** the tester of the operator's tools (a model). It is open.

**How it shows.** After `CREATE OR REPLACE VIEW` with another query, an empty cluster refuses a whole restore. The error said that it had had rows, and now names views too.

**Cause.** The change takes sequence number 0 for its marker, which the backup's first row needs.

**Ways that were weighed, and not built.**

- Taking no number in an empty cluster. Watermark 0 would then have two answers for the view: a wrong answer in place of a refusal.
- Setting the sequence back when the restore begins. The key shards and the timeline have passed the marker, so the shards would skip the backup's first keys, whose duplicates would win.
  Every copy, also an absent one, would have to be discarded by a new ledger entry. That can be done, and is the way to a fix.

**Test.** `StandbyRestoreTest.aStandbyWhoseViewWasReplacedTakesAWholeRestore`.
