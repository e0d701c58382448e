# A read of the latest rows takes half a minute to be refused

**Found by** the tester of the final record (a model), in 0.6.0 too.

**How it showed.** With three nodes of five cut off, reads of `latest.*` and its views that were under way got `57P03` after up to 33 s. The promise is 15 s, and plain reads took 4 s.

**Cause, in part.** Each holder must ask the key shards which rows are superseded, and gives up on silent ones after 4 s. The read then goes on to the other holders, which ask the same shards. That was not traced.

**Wrong guess.** That the readers took turns. Eight at once were all refused after 32 s.

**Fix.** None was tried.

**Test.** `UnreachableKeysTest.aReadOfTheLatestRows…` is expected to fail. It silences the shards and keeps the voters, since a read that begins without a majority is refused before it asks a shard.
