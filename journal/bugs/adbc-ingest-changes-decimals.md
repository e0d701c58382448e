# `adbc_ingest` stored 1.25 as 125

**Found by** a trial of the driver (by a model), after which the manual only warned.

**How it showed.** With ADBC 0.11, 1.25 was stored as 125.00, and 100000000.01 as 10000010000.00.

**Cause.** The driver encodes decimals wrongly. For 1.25 it sends `0001 0000 0000 0002 007d`, which is a sound 125.00, so no check of values can tell.

**Fix.** A binary COPY into a `numeric` column is refused if it is the driver's. It gives no application name, but it writes the table as `"public" . "t"`.

**Test.** `FeedDefaultsTest.adbcMayIngestAnythingButDecimals`, with the statement and bytes that 0.11 sent.

**Cost.** A version that encodes decimals rightly is refused too. One that spells its statement otherwise is not recognised. Only 0.11 was run.
