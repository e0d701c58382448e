# `keys.*` had several answers at one watermark, and could not be exported there

**Found by** the query tester (a model), and by testers of a cluster of 15 nodes (models).

**How it showed.** `winnow export keys.t` got `72000` until some row arrived. Live reads at one watermark counted fewer and fewer keys as stubs went. A half-read cursor got `72000`.

**Cause.** Removing stubs took no sequence number, and waited for no reader.

**Fix.** It has two steps, as an expiry has. The first hides the stubs from the next number on, and the leader takes that number if no row does. The second frees them after the grace and the running reads.
The restart of live reads, which went by a message's text, is gone. All this needs the finalized upgrade.

**A way that lost.** Hiding all keys below the spent bound, whichever stubs are left. `keys.*` would then lack more than `forgotten_rows`, on which the `verify` of 0.6.0 relies.

**Tests.** `ForgottenKeysTest.oneWatermarkHasOneAnswer…` and `thePresentWatermark…`, and `ExpiryTest.aHalfReadCursorKeepsKeys…`.

**Cost.** Spent stubs stay about 20 s longer, or up to a day for a running read. An idle cluster's watermark moves when keys go, and that number's key stays in the index until the next rewrite.
Such keys count towards that rewrite, so they do not pile up. `SpentKeysTest` allows for them, and then causes a rewrite and counts exactly.
