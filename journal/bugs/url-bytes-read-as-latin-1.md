# `where` in a URL dropped the rows that it named

**Found by** the tester of the ways in (a model).

**How it showed.** curl with `?where=city=Zürich` got a 200, and every row of Zürich was left out.

**Cause.** curl sends a query's bytes without escapes, and Netty gives a character for each.

**Fix.** The URL's bytes are read as UTF-8. One that is in another encoding, with or without escapes, is refused.

**Test.** `HttpTest.aUrlIsUtf8WithOrWithoutEscapes`, seen failing. **Cost.** A URL cannot hold U+FFFD.
