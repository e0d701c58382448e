# A read of forgotten keys said that nodes were down

**Found by** the tester of the feed fixes (a model).

**How it showed.** Spent keys went while a cursor on `keys.t` was half read. It failed with `57P03` on a healthy node, as in 0.6.0.

**Cause.** Only a query's start looked for removed stubs. `Read` took an extent that had left the ledger for one whose holders were away.

**Fix.** It makes the same check when an extent that it needs is gone, and so gives `72000`. That needs the finalized upgrade, since no removal is noted before it.

**Since then** such a read [keeps its stubs](keys-refused-on-an-idle-cluster.md), and a live read no longer starts over.

**Test.** `ExpiryTest.aHalfReadCursorKeepsKeysThatAreForgotten`.

**A plain count met it too.** `SpentKeysTest` polls `count(*)` of `keys.t` while the keys go, and failed once in a full check. A live read that has given no row then started over.
A first attempt restarted it within the engine, which works only while the watermark stands. `RestartedRead` planned it anew.
