# A timestamp could not be compared with a far date

**Found by** the queries tester (a model). `ts < date '5000000-01-01'` failed with `22008`, where PostgreSQL answers.

**Cause.** The date was cast to a timestamp, and dates reach further.

**Fix.** In a comparison, such a constant or parameter becomes a bound between the last timestamp and infinity. A column that holds such a date still gives `22008`.

**Test.** One query in the oracle's `queries.sql`.
