# Mapped fields stored wrong values, or NULL

**Found by** a tester (a model), with Debezium 3.7.1 reading PostgreSQL, logs of QuickFIX/J 2.3.1, and messages written by hand.

| How it showed | Cause | Fix |
|---|---|---|
| Of 20,000 amounts in Debezium's default JSON, 13 were stored wrongly and the rest rejected. -24044.89 became 2093. | The decimals are in Base64, and the schema beside them was passed over. | The schema is read. |
| With `epoch` and `round`, Debezium's dates became 1970-01-01. Without `round` they were refused. | They count days, whatever the unit of the times. | A small whole number for a date counts days. Not in CSV, where it may be a spreadsheet's day. |
| With `currency = amount.currency`, the column `amount` was NULL. | A field that the map looked into was not matched by its name. | It is matched. |
| With `* = after`, a text or list there gave a row of NULLs. So did a misspelt `after`. | Only the columns that the map names were checked. | Errors. A misspelling shows only in a load, or against a `schema`. |
| FIX data `\x4142` became two bytes in a `bytea`. | It was read as SQL's text for bytes. | It is taken as it is. |
| A FIX log with bars for SOH was refused if a Text had a bar. | Each bar ended a field. | Only one before a tag does. The checksum confirms the choice. |
| JSON's `100.0` for an integer was taken only by `winnow load`. | Nodes read it as COPY does. | They drop the zeros, outside the key. |

**Tests.** `MessageFormatsTest`, `MappedFilesTest`.

**Not mended.** Without a schema, nothing tells Base64 from digits in quotes, and many producers quote their numbers.
