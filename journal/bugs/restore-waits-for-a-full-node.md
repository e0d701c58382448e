# A whole restore never ended while a disk was full

**Found by** the operator's-tools tester (a model).

**How it showed.** The command showed `key index` without end, and all nodes refused all tables. Cut links did the same.

**Cause.** It waited for every copy of the key index on a node that is up, and took any failed call for a copy that is behind.

**Fix.** It does not wait for nodes that are not writable or are out of reach. The wait only spares feeds a delay, and no answer rests on it.
A deadline was rejected, since a large index shows no progress for minutes.

**Test.** `IndexProgressTest`.

**Cost.** A node that is silent for 5 s may still be catching up when the restore ends.
