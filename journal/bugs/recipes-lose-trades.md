# The manual's FIX and Debezium recipes lost trades

**Found by** the tester of leads (a model).

**How it showed.** The FIX load dropped a fill whose ExecID came again on another day, and stored acknowledgements. The Debezium recipes left out a whole snapshot, or a row that was updated during one.

**Cause.** The key lacked sender and day, nothing tested ExecType, and `where` lacked `r` or `u`. No test ran the page.

**Fix.** The page has the table, and the full conditions.

**Tests.** `FieldsPageTest` runs the commands as printed. It writes the messages itself: neither Debezium nor a FIX engine ran.
