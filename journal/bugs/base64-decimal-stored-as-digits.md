# A decimal in Base64 was stored as its digits

**Found by** the connectors tester (a model) and the tester of leads (a model).

**How it showed.** -24044.89 became 2093: in a Connect map, under a condition on the schema, inside CloudEvents, and in rows without the known marks of Debezium.

**Cause.** The schema was read only at the top, only if unwanted, and not for maps. Without one, only a list of field names raised the doubt.

**Fix.** An envelope is read at any depth. In all JSON, a quoted number that could be Base64 is in doubt until other values show digits, or `decimal_strings` does (`QuotedNumbers`).

**Tests.** `MessageFormatsTest.aNumberThatCouldBeBase64…` and `kafkaConnectsSchemaCounts…`.

**Not chosen.** Refusing every such value would stop ordinary files at their first `"1500"`.

**Cost.** A lone `"1500"` needs the option. Other values vouch for a sender, so if a topic changes from digits to Base64, its very first new value is misread if it is all digits. At most one in 1,000 is.

**Why that stays open.** `"12.5"` and then `"2093"` are two amounts of a sender that drops trailing zeros, or one each of that sender and of Kafka Connect. The bytes are the same, and the first kind of file must load.
`MessageFormatsTest.base64IsNotTakenForDigits…` shows it.
