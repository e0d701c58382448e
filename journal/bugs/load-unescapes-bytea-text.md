# `winnow load` read backslashes in the text of a `bytea` as escapes

**Found by** the tester of the ways in (a model).

**How it showed.** The keys `DA` and `D\101` became one, although the manual promises the bytes of the text.

**Cause.** The loader handed the text to the server's reader, which knows PostgreSQL's escapes.

**Fix.** It refuses such a value, which has two readings.

**Failed attempts.** The first doubled the backslashes, and missed the quicker way that rows after the 10,000th take. With that mended, the tester of the feed fixes (a model) showed that a file
which was loaded and then resent by COPY, over HTTP or by 0.6.0 counted twice.

**Test.** `KeySpellingsTest.aBackslashInTheTextOfAByteaIsRefused`. **Cost.** Such files need hexadecimal, or COPY.
