# A restored node at a new address ignored its records, and forked

**Found by** the ledger tester (a model), in 0.4.0 too.

**How it showed.** With secrets, one node grew to three. The first came back with a folder from when it was alone, its current secrets, and a new IP address. It served at
once without a third of the rows, and a key got a second winner. The two sides never met, so no alarm was raised.

**Cause.** Both records in the secrets folder were found by the node's address, since several nodes may share that folder.

**Fix.** `VoterRecord` reads the other records there too, and takes over the newest that this member wrote at any address. It deletes those once it has written its own:
after an accepted loss, a record that nobody rewrites would stay ahead for good. Member 1 heeds the founding record wherever it runs.

**A bug of this fix**, found by the tester of the ledger fixes (a model). When two nodes that share the folder swapped addresses, one deleted the record that the other had just written, and a
restore then forked. A record is now deleted only if it is unchanged, and a missing one is written again at the next change of members. Test: `VoterRecordTest`.

The same tester found that `--found` on an *empty* folder at a new address still passed over both records. Any record in the secrets folder that tells of others now refuses it.
Test: `FoundingTest.anEmptiedFounderWithATokenFoundsNothingAtANewAddress`.

**Not chosen.** Heeding every record of the cluster, since a retired member's is never rewritten either.

**Test.** `FoundingTest.aFounderThatIsRestoredAtANewAddressStillHeedsItsRecords`, with each record alone.

**Cost.** A start reads every voter record in the secrets folder.
