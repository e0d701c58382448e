# Damage in a FIX log went unnoticed

**Found by** the connectors tester (a model).

**How it showed.** Two ids merged through bytes that the encoding lacks. A body without its start was passed over. A data length that was one too long swallowed the amount. A time with a comma left UTC. Sound logs were refused if data held SOH, or `^A` followed `^`.

**Cause.** Decoding replaced bad bytes, a fragment was known only by its ends, and the reader searched on from the stated end of data.

**Fix.** Decoding is strict, fields outside a message are an error, and data must end at a delimiter. If data holds the log's sign for SOH, the lengths and the checksum choose between text and SOH.

**Tests.** `MessageFormatsTest.damagedFixIsRefused…` and `eachFixMessage…`, `MappedFilesTest.aFixValueWithBytes…`.

**Cost.** A log's own text that quotes fields, as `35=D|11=A`, is refused. Data that holds the sign in both meanings still is: trying every mix would weaken the checksum.
