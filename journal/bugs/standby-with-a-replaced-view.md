# A standby whose view was replaced refuses a whole restore

**Found by** the tester of the operator's tools (a model). It is open.

**How it shows.** After `CREATE OR REPLACE VIEW` with another query, an empty cluster refuses a whole restore. The error said that it had had rows, and now names views too.

**Cause.** The change takes sequence number 0 for its marker, which the backup's first row needs.

**Failed attempts.** Both had the restore's first entry set the sequence and the timeline back, if all numbers were markers'.

- With the rounds set back too, the node stopped at the next write: the sequencer remembers round numbers.
- With the rounds kept, the restore ended well, but a resend of its first row won, and the key showed twice. The key shards had passed the marker, so they skipped that row.
  Every copy would have to be discarded by a new ledger entry. So would one that is absent, before it catches up from a sibling, which it does without knowing of that entry.
  That is the way to a fix, but a mistake in it gives duplicates where there is now a refusal.

**Weighed, and not built.** Taking no number in an empty cluster. Watermark 0 would then have two answers for the view.

**Test.** `StandbyRestoreTest.aStandbyWhoseViewWasReplacedTakesAWholeRestore`.
