# A placeholder, an infinity or a ciphertext was stored as a value

**How it showed.** After an update that left a long text alone, `latest.*` had `__debezium_unavailable_value` in its place. Debezium's infinite timestamp became a day in 2262 if read as nanoseconds, and was refused otherwise.
A field that a schema registry's rule had encrypted would be stored as its ciphertext.

**Cause.** Each is a well-formed value of its type. The readers knew no marker, and took only the schema from the registry's answer.

**Fix.** `Debezium` has the markers. The placeholder is refused where every format's value passes on its way to a column, so one that no column takes does no harm.
Filling in the earlier value was not tried: that version may be absent, expired or still to come. The infinities are read as such.
A schema is refused for any rule that is not known to leave the reader nothing to do. JSON's schemas are now fetched for that.

**Wrong guess.** There is not one number for each infinity. A timestamp has three, by release and precision, and a date's overflow in several ways. They were taken from Debezium's source and from others' recordings, and not from a running connector.
The greatest and least `long` count only under Debezium's type names or marks, since pandas writes the least for a missing time.

**Tests.** `MessageFormatsTest.debeziumsPlaceholder…` and `debeziumsInfinities…`, `KafkaMessagesTest.aMessageThatARegistrysRule…`.
