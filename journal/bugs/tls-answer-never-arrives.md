# With secrets, libpq waited for ever for answers of certain lengths

**Found by** the tester of the operator's tools (a model), whose own checker hung.

**How it showed.** A plain SELECT through psycopg 3 or postgres_fdw never returned, while the node listed its connection as idle.

**Cause.** Nodes sent TLS records of 16 kB. Without blocking, libpq 15 reads only what fits its buffer, and then waits for the socket, although the record's end lies in OpenSSL. It keeps room for 8 kB, which is the most that PostgreSQL sends.

**Fix.** Records to SQL clients hold at most 8 kB.

**Test.** `SecurityTest.noTlsRecordIsLonger…`.

**Cost.** Twice the records for large answers. It was not measured.
