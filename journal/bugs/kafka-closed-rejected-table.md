# A closed period in `NAME_rejected` stopped its subscription

**Found by** the feeds tester (a model).

**How it showed.** One old bad message, or any note of a loss, failed every delivery with `23514`.

**Cause.** Its row had the message's time, or 1970, whatever was closed.

**Fix.** Such a row gets the first open time. Its error begins with the real one, which a retry uses for `$time`. Closings that no later time can pass are refused, and so is a subscription that would inherit one.

**Test.** `OffsetAccountingTest.aClosedPeriodOfRejectedMessagesBlocksNothingAndChangesNoTime`.

**Cost.** While a subscription writes to them, `NAME_rejected` closes only by `kafka_time`, and `NAME_retried` only by `retried_at`.

**Closed by 0.6.0.** That release also let the table be closed by offset or partition. A row then gets the first open one in the same way, and a retry takes `$offset` and `$partition` from its error.
`OldSubscriptionsTest.aRejectedTableThatWasClosed…` shows it.

**Still open.** Until the upgrade is finalized, such a message stops its subscription, since [0.6.0 would misread its row](kafka-old-node-retries-moved-row.md).
