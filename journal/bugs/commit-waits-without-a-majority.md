# A COMMIT waited for minutes after the majority was lost

**Found by** the record tester (a model).

**How it showed.** Two of three nodes were killed while 500,000 numbered rows awaited their verdicts. COMMIT answered after 45 s, and with 1.5 million rows after 145 s. Nothing was lost.

**Cause.** `Accounts` holds an acknowledgement back for as long as cold shards could need for the rows, and never asked whether there is a leader. A feed's next statements waited for credit in the same way.

**Fix.** Once the writer has known no leader for `ingest.timeoutMillis`, it ends both waits. The rows are numbered, so they are acknowledged.

**Test.** `LeaderlessWriterTest.numberedRowsAreAcknowledged…`, which failed before. The simulated ledger never forgets its leader, so no simulation reached this.

**Cost.** After such an outage, acknowledged rows may still have their judging ahead. No format or message changed.
