# The values of a renamed or late field vanished

**Found by** the connectors tester (a model) and a reader of the manual (a model).

**How it showed.** Under a map, a column was NULL from the row on in which its field had another name. A table made by `--key` lacked a field that first came in row 1,501. `"007"` became 7 if the first column was bytes.

**Cause.** A map skipped any field, and a load was content if some row had the mapped one. Columns came from 1,000 rows. The first column decided whether all types counted as guessed.

**Fix.** A row that skips a value must have every named field, and feed every column (`ExpectedColumns`). A made table has the fields of 10,000 rows, and a later one is refused. Each column is guessed or not by itself.

**Tests.** `PartialLoadsTest.aColumnThatGoesUnfed…` and `aFieldThatIsRenamedHalfway…`, `MadeTablesTest`, `FieldsPageTest.aSubscriptionRejectsARenamedField…`.

**Cost.** One row cannot tell a rename from an absent field beside an unwanted one, so such feeds need `?` or `unknown_fields skip`. Several of the project's own tests did.

**Older subscriptions.** `{"ref":1,"amt":5}` for a table with `amount` is either a rename, or an ordinary message of a feed that has no amounts and an unwanted field. 0.6.0 stored no option
that tells the two apart, and 0.7.0 stored NULL. Now such a subscription waits at that message, with no offset committed, until an admin names the column or says `unknown_fields skip`.
A sound feed of that kind is delayed once, and must be attended to within Kafka's retention. To refuse `FINALIZE` would not help clusters that are past it.

**An attempt that was undone** (cc32cec0). The defaults followed the cluster's level, since a rejected message can be tried again. The tester of the feed fixes (a model) showed that sound feeds then had every message rejected
from `FINALIZE UPGRADE` on, which has no way back, and that messages of 1 MiB or more are never retried. `OldSubscriptionsTest.aRunningSubscriptionWaitsOnly…` guards against that.
