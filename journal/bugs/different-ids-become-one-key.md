# Different ids became one key

**Found by** the connectors tester (a model).

**How it showed.** Three JSON ids that had been doubles made one row. `"007"` and `"7"` were one key in a subscription and in folders' names. With a map, a byte order mark stayed in a CSV message's key, so a resend counted twice.

**Cause.** Only the loader checked keys, and on only some of its paths. CSV messages under a map had line rules of their own.

**Fix.** `KeyCheck` serves files, HTTP and Kafka. The latter two got the option `keys_are_numbers`, which settles its doubt. Both CSV readers share their rules for blank lines and `\N`, and drop a mark on any line.

**Tests.** `MappedFilesTest.aJsonKeyThatHasBeenADouble…`, `HttpTest.refusesKeysThat…`, `MessageFormatsTest.mappedCsvPassesOver…`.

**Cost.** Feeds with padded keys need the option. A subscription that 0.6.0 may have run has it by default, or it could begin to reject every message.
