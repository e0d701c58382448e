# A round with many bytes of keys ended nodes, again at each start

**Found by** the core tester (a model).

**How it showed.** One COPY with 47 MB of keys ended both `256m` nodes beside one of `2g`. So did 90 commits at once with 2.7 MB of keys each, on three of `256m`.

**Cause.** Senders packed whole slices, and a shard gathered all its keys of a round before it judged any. Only the writer's and the leader's heaps limited a round,
and nothing limited the sum of its transactions.

**Fix.** No node needs a whole round in its heap. A holder gives up sending what is too large, and an inbox refuses it. The shard then asks for bounded parts,
and judges up to the first gap before it asks for more. The bound is a hint, which a holder of 0.6.0 ignores.

**Test.** `LargeRoundTest`. Both cases of `itsKeysAreReadNoFasterThanTheyAreJudged` failed without the fix.

**Not chosen.** Limiting rounds by the smallest heap would not help with a round that is already in the ledger, or a node that restarts with less memory.

**Cost.** Such a round's keys are read once for each copy of each range. At first it also [waited up to 2.75 s](shards-wait-for-withheld-keys.md) before shards asked.
On one shared node, the tester of this fix (a model) then finished 12 to 20 COPYs with 12 MB of keys in 30 s, against 47 to 60 on 0.6.0. Small INSERTs beside them took up to 3.9 s.
A transaction that shows in parts now puts at most 8 MiB of keys into a round, and not 32.
