# Shards waited for keys that no holder would send

**Found by** the tester of [the fix for large rounds](large-round-fills-heaps.md) (a model). No release had it.

**How it showed.** COPYs with over 10 MiB of keys ran three to four times slower than on 0.6.0, and small INSERTs' rows took up to 3.9 s beside them.

**Cause.** A holder gave up sending such a slice and told nobody. Shards took it to be on its way for 750 ms, plus 1 ms for every 50 rows up to 2 s.

**A wrong guess.** It was first put down to the second verdict, which has no part in it.

**Fix.** The holder sends a notice in the slice's place, by the same route. A shard that gets it asks for the keys at once. A lost notice only costs the old wait.

**Test.** `LargeRoundTest.shardsDoNotWaitForKeysThatNoHolderWillSend`. On one node, twelve COPYs with 12 MB of keys, each followed by a count, took a median of 0.14 s, against 0.15 s on 0.6.0.

**Cost.** The notice needs level 2, so the wait remains until an upgrade from 0.6.0 is finalized.
