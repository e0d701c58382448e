# A move back to an earlier store put cold rows out of reach

**Found by** a tester (a model), on the real programs. No release had it.

**How it showed.** A cluster moved to another endpoint under the same URL, let more rows go cold there, and was set back to the first. That was accepted. Reads of the newer cold rows failed with `XX001`,
the checkpoints stopped, and the second store was then refused. Its objects were unharmed.

**Cause.** A new endpoint counted as the same store if its last checkpoint's number was at least the ledger's. But the second store's chain had begun again at 1.

**Fix.** Each checkpoint carries the id of its chain. A new endpoint must have that id, and the ledger's last checkpoint or a later one.

**Test.** `ColdRowsTest.aMoveToAnotherStoreUnderTheSameUrl…`.
