# `keys.*` cannot be exported on an idle cluster after keys were forgotten

**Found by** the query tester (a model), in the fix that keeps the past of `keys.*` from changing. No release had it.

**How it showed.** `winnow export keys.t` got `72000` until some row arrived.

**Cause.** Removing stubs takes no sequence number, so the present watermark has had two sets of keys. An export reads `as_of` that watermark.

**Open.** Allowing it would give one watermark two answers again, which is worse. The removal would have to take a number. That was not tried.

**Test.** `ForgottenKeysTest.thePresentWatermark…`, expected to fail.
