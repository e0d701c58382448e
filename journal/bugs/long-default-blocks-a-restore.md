# A default that had been accepted made `restore --table` fail

**Found by** a tester of clients and connectors (a model).

**How it showed.** A `bytea` default of 600 characters was refused with `54000` when its table was restored.

**Cause.** The limit applied to the text as it was given. The stored text is hexadecimal, and so twice as long.

**Fix.** The limit applies to the value. That includes a `char(n)`'s padding: the same tester ended a small node with 200 defaults of one letter in `char(1000000)`.

**Test.** `ChangedColumnsBackupTest.oneTableRestoresWithTheLongestDefaults`.
