# The values of a renamed or late field vanished

**Found by** the connectors tester (a model) and a reader of the manual (a model).

**How it showed.** Under a map, a column was NULL from the row on in which its field had another name. A table made by `--key` lacked a field that first came in row 1,501. `"007"` became 7 if the first column was bytes.

**Cause.** A map skipped any field, and a load was content if some row had the mapped one. Columns came from 1,000 rows. The first column decided whether all types counted as guessed.

**Fix.** A row that skips a value must have every named field, and feed every column (`ExpectedColumns`). A made table has the fields of 10,000 rows, and a later one is refused. Each column is guessed or not by itself.

**Tests.** `PartialLoadsTest.aColumnThatGoesUnfed…` and `aFieldThatIsRenamedHalfway…`, `MadeTablesTest`, `FieldsPageTest.aSubscriptionRejectsARenamedField…`.

**Cost.** One row cannot tell a rename from an absent field beside an unwanted one, so such feeds need `?` or `unknown_fields skip`. Several of the project's own tests did.

**Older subscriptions** at first kept `skip`, and padded keys, for good. `{"ref":1,"amt":5}` for a table with `amount` is either a rename, or an ordinary message of a feed that has no amounts and an unwanted field,
and 0.6.0 stored nothing that tells the two apart. But a rejected message can be tried again, and a stored NULL cannot be undone. So the defaults now follow the cluster's level, and change for running consumers too.
The second feed must get an option before the upgrade is finalized, or all its messages are rejected until it does.
`FeedDefaultsTest.anUpgradedSubscription…` and `OldSubscriptionsTest.aRunningSubscriptionGains…` show it.
