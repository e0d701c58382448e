# A standby whose view was replaced refused a whole restore

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `CREATE OR REPLACE VIEW` with another query, an empty cluster refused a whole restore, and said that it had had rows.

**Cause.** The change takes sequence number 0 for its marker, which the backup's first row needs.

**Failed attempts.** Both had the restore's first entry set the sequence and the timeline back, if all numbers were markers'.

- With the rounds set back too, the node stopped at the next write: the sequencer remembers round numbers.
- With the rounds kept, the restore ended well, but a resend of its first row won, and the key showed twice. The key shards had passed the marker, so they skipped that row.

**Weighed, and not built.** Taking no number in an empty cluster. Watermark 0 would then have two answers for the view.

**Fix.** The second attempt, with the entry's index kept in the state as `rewoundAt`. An index is used only with states that have the value which it was opened under.
A checkpoint or a sibling's winners from before that entry count for nothing, and the rounds that a node still holds are dropped. The standby's history of names is cleared too, since a view's former name would have hidden a table of the backup at its first watermarks.

**It first let a block read half a statement.** The tester of these fixes (a model) left a block open on the standby, at watermark 1. The restore gave that number to the middle of a statement of two rows, and the block saw one of them.
I had taken the key index for the only keeper of a number. A block now keeps `rewoundAt` with its watermark, and its next read fails with `40001` if that has changed.
`winnow.as_of` is checked anew at each read. What a connection has had acknowledged is only a lower bound, which the gap after a restore passes.

**Limits.** It needs level 4. A standby with a bucket, or with a thousand stamps, still refuses: its checkpoints or pages already name those numbers.

**Tests.** `StandbyRestoreTest.aStandbyWhoseViewWasReplacedTakesAWholeRestore`, `aBlockThatIsOpenAcross…` and `aKeyIndexThatMissedTheStart…`.
