# New keys during a move left cold rows out of reach

**Found by** a tester (a model), by reading. No release had it.

**How it showed.** If the keys were revoked while cold rows were being copied to a new prefix, reads of them and the move stopped, and setting new keys did not help. A copy of the cluster, which may set only a new prefix, could not renew its keys at all.

**Cause.** The old prefix was always read with the keys that it had been set with.

**Fix.** `SET STORAGE` tries its keys on the old prefix too, if that has the same endpoint. If they read its last checkpoint, they replace the old ones. They are sent to no other endpoint.

**Test.** `ColdRowsTest.newKeysDuringAMove…`.
