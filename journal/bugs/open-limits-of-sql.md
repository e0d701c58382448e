# Smaller bugs in transactions, the past and SQL

The testers of the SQL fixes (models) found them.

They have entries of their own: [large transactions](large-transaction-leaves-a-part.md), [query strings that read their rows](read-commits-its-query-string.md),
[guards in subqueries](case-and-derived-tables.md) and [regular expressions](regex-groups.md).

## Listed as bugs, but none

| Behaviour | Why |
|---|---|
| `007` and `7` are one integer key, and one wall-clock time from two zones is one `timestamp` key | They are equal values. PostgreSQL 15 reports a duplicate key for both. |
| In the extended protocol, CommandComplete comes before the commit | PostgreSQL 15 sent it too, and kept no row when the client left without Sync. |
| A connection outlives a change of its password | It does in PostgreSQL 15. Revoking the right or dropping the role stops it. |
| Some zones differ from Debian's PostgreSQL before 1970 | [PostgreSQL's own data merges them too.](zones-before-1970.md) |
| A CSV export keeps a leading `=` | So does PostgreSQL's COPY. Changing it would change the data. Workbooks hold it as text. |
| A node's whole folder reveals a Kafka password | Nothing else is promised, and the folder has the rows too. PostgreSQL 15 keeps a subscription's password in clear. |
| Float sums vary in their last digits, and `min` may show `1.0` or `1.00` | Without an order, PostgreSQL promises neither. |
| The watermark waits while a key range that lost every copy is rebuilt | No row of it can be judged without its keys, and delay is allowed during faults. The simulator gives work no cost, so it shows no stall: 60 ms for 400,000 keys. |
