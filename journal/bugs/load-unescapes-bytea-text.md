# `winnow load` read backslashes in the text of a `bytea` as escapes

**Found by** the tester of the ways in (a model).

**How it showed.** The keys `DA` and `D\101` became one, although the manual promises the bytes of the text.

**Cause.** The loader handed the text to the server's reader, which knows PostgreSQL's escapes.

**Fix.** It doubles the backslashes. The first attempt missed the quicker way that rows after the 10,000th take.

**Test.** `KeySpellingsTest.aBackslashInTheTextOfAByteaIsAByte`, seen failing. **Cost.** Such a key that 0.6.0 loaded differs from its resend. The changelog says so.
