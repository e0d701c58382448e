# A dropped column took another's field, and had messages rejected for its values

**Found by** a tester (a model).

**How it showed.** After `DROP netamount, ADD net_amount`, a subscription stored NULL for `netAmount`, which HTTP stored rightly.
After a `varchar(10)` was dropped, messages with a longer text, an object or Debezium's placeholder there were still rejected.

**Cause.** So that producers need not change, a subscription read messages for the table with its dropped columns back, as equals of the others and with their old types.

**Fix.** A dropped column keeps only a field of exactly its name, or one that no other column takes. Its value is not read, and a map's field for it may be missing.

**Test.** `ChangedColumnsMessagesTest`.
