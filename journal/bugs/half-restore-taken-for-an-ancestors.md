# A half-restored cluster called another backup restored

**Found by** a tester (a model), as a lead.

**How it showed.** Backup A was restored, and that cluster backed up as B. A restore of B stopped before its end. `winnow restore` of A there said "restored here already" and exited with 0, though the cluster still refused all reads.

**Cause.** B carries its cluster's mark that A has been restored, and a restore copies the properties first.

**Fix.** No backup counts as restored while a restore runs. Its end overwrites the mark. Leaving the mark out of the copy would not help a restore that has begun.

**Wrong guess.** The test first stopped too early: below A's watermark a later step fails, with a misleading message.

**Test.** `InterruptedRestoreTest.halfARestore…`. **Cost.** None.
