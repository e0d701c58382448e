# A time with two readings was stored in the unlikely one

**Found by** the connectors tester (a model), who saw each once.

**How it showed.** `10:00:00 UTC+2` in a file became 12:00 UTC. With `epoch millis`, Debezium's day 20454 in a `timestamp` column became a moment in 1970.

**Cause.** SQL reads such a zone as POSIX does. Any number between the years 1900 and 2300 counted as likely.

**Fix.** Files, HTTP and Kafka refuse both. COPY and INSERT follow PostgreSQL.

**Tests.** `MappedFilesTest.aZoneThatCouldLie…`, `MessageFormatsTest.fieldsBecomeColumns…`.

**Cost.** Some real times of 1 January 1970 cannot be given as numbers.
