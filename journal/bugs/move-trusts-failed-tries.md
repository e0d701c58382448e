# A move ended on a prefix that had none of the cold rows

**Found by** a tester (a model), with MinIO behind a proxy. No release had it.

**How it showed.** The segments had been copied to a new prefix when its store filled up. The store was set up again, empty. The next try copied nothing, wrote checkpoint 1 and ended the move. With the old prefix deleted, as the manual allowed, the rows were gone.

**Cause.** So that a long first upload gets on, tries remember the segments that earlier ones have read back. Nothing looked at those again before the checkpoint. One long try trusted its own early uploads in the same way.

**Fix.** As its last step before it writes a checkpoint, a try checks the size of every object that it adds. If one is missing, it forgets all that was remembered. Forgetting after each failure would have been simpler, but a first upload of days would then never end.
The manual now says in one place what only the old prefix has, and to check the new one before deleting it.

**Cost.** One more request of one byte for each new object.

**Test.** `ColdRowsTest.aMoveCopiesAgain…`.

A tester of the fix found that one failed request among those checks ended the try, so that a store which fails one request in ten never let a move of 1,000 segments end. Each check now gets five tries, as an upload does. Only the tester's script shows that.
