# A decimal in Base64 was stored as its digits

**Found by** the connectors tester (a model) and the tester of leads (a model).

**How it showed.** -24044.89 became 2093: in a Connect map, under a condition on the schema, inside CloudEvents, and in rows without the known marks of Debezium.

**Cause.** The schema was read only at the top, only if unwanted, and not for maps. Without one, only a list of field names raised the doubt.

**Fix.** An envelope is read at any depth. A quoted number that could be Base64 is refused if its row has Debezium's marks, or its column has just shown Base64 (`QuotedNumbers`).

**Test.** `MessageFormatsTest.kafkaConnectsSchemaCounts…`. The rule for rows without marks was [later reversed](base64-needs-proof-of-digits.md).

**Not chosen.** Refusing every such value would stop ordinary files at their first `"1500"`.

**Undone.** 0.7.0 let other values vote: a point in any column, or three different numbers, showed digits. That refused an ordinary lone `"1500"`, made a message's fate depend on its neighbours, and still
stored `"2093"` after `"12.5"`.

**Cost.** If a sender of Base64 has no marks, and a value that is all digits comes before any other in a request or after a consumer's start, it is now stored. At most one value in 1,000 looks so.
The sender's other values are all refused, so such a feed does not go unnoticed.

**Why that is a limit.** `"12.5"` and then `"2093"` are two amounts of a sender that drops trailing zeros, or one each of that sender and of Kafka Connect. The bytes are the same, and the first kind of file must load.
`MessageFormatsTest.base64IsNotTakenForDigits…` shows it.
