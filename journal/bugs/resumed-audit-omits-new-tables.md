# A resumed `verify` of all tables left out those that were made since

**Found by** a tester (a model), as a lead. **How it showed.** It exited with 0, and did not name the new table.

**Cause.** The saved plan was kept whole if all its tables were unchanged.

**Fix.** The plan is always made of today's tables. Unchanged ones keep their findings.

**Test.** `VerifyTest.aResumedAuditOfAllTables…`. **Cost.** None.
