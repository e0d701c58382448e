# Spoiled maxima let resends win on a lone node

**Found by** a review (by a model) of [the other checks of memory](bad-memory-hides-a-key.md), and shown in the simulator.

**How it showed.** After the maxima of rising keys were spoiled, a lone node took 100 resends of 100 for new keys, with no alarm.

**Cause.** A key above its prefix's maximum is new without a search, and the maxima had no checksum. A lone node has no sibling and no recheck.

**Fix.** `PrefixMaxima` keeps a sum of its depth and its maxima's hashes, and changes it only by differences. Each batch, preview and checkpoint compares it with a fresh one before anything is decided. A copy that fails is rebuilt.

**Tests.** `SpoiledMaximaTest` and `RisingTest.anyFlippedBit…`. The two tests that spoiled the maxima to see a wrong verdict outvoted now fix the sum too, so that the verdict is still wrong.

**Cost.** Two hashes for each maximum that is raised, and one for each of a table's prefixes in each batch.
