# After a leader's freeze, a new batch was refused without a wait

**Found by** a tester of the day's fixes (a model). [The fix for pipelined refusals](pipelined-refusals-add-up.md) caused it, and no release had it.

**How it showed.** A leader was frozen for 5 s and resumed. Its clients' pipelined writes all succeeded, and their next batch got `57P03` at once, in 2 of 9 freezes.

**Cause.** A session forgot an outage when it had started its client's last write. A write that ended later, while no leader was known, noted it again.

**Fix.** It also forgets just before it sends the last answer that it held back, if the client has sent nothing more. A write's end is now noted before its answer can leave.

**Cost.** None.

**Test.** `PipeliningTest.aWriteThatIsSentAfterAllAnswers…`, which failed without the fix.
