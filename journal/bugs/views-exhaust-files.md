# Materialized views took a node past 4,096 open files

**Found by** a tester (a model), with 500 views that were read beside feeds.

**How it showed.** Key shards, the SQL port and the ledger's small files failed with "Too many open files".

**Cause.** A run that found no memory went to a file that was deleted at once. A file without a name cannot give its descriptor back, so those were outside the node's limit.

**Fix.** Such a file keeps its name until its last user is done. A durable file that is replaced while it is read is renamed to a draft. Drafts are deleted at each start. A first version kept each draft's write buffer alive with the run, which filled a small heap.

**Test.** `RunStackTest.aFileHasAName…`.
