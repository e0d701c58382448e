# A failed pipeline kept its debit without the credit

**Found by** the tester of the manual's caveats (a model).

**How it showed.** Through JDBC or psycopg's pipeline mode, an INSERT, a read of its table and a bad INSERT failed, and the first row stayed. So it did, in a query string too,
when the failing statement was an `INSERT ... SELECT` of that table.

**Cause.** A read of a transaction's own rows commits them first. That was refused in the middle of a query string, but allowed anywhere in a pipeline, and in a last statement that writes.

**Wrong guess.** That a pipeline's end cannot be known. A client must send Sync or Flush before it waits, so the node can wait for the next message's first byte.

**Fix.** With `winnow.atomic`, such a read must be followed directly by Sync or the string's end, and must store nothing. What it commits is then the whole transaction.
If that last read fails itself, all the writes stay, and the error says so.

**Test.** `QueryStringsTest.noStringOrPipelineKeepsOneWriteWithoutTheOther`.

**Cost.** Pipelines and batches that read their own rows midway need a `COMMIT` there, or `winnow.atomic = off`. Four older tests of such reads now set it.
