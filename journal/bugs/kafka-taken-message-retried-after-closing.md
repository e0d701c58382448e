# A message that a retry had taken was retried again

**Found by** the tester of the Kafka fixes (a model).

**How it showed.** `NAME_rejected` was closed, and the topic was read again. The message was rejected once more, and the next retry stored its rows a second time, as duplicates.

**Cause.** Its second row got the first open time, and so another key. `NAME_retried` knows a message by that key.

**Fix.** Before a row is moved out of a closed period, the subscription looks for a row of its own with the same bytes, time and place, and then stores none.

**Test.** `OffsetAccountingTest.aTakenMessageThatIsReadAgainAfterAClosingIsNotRetriedAgain`.

**Cost.** Such a delivery takes one more query, and commits its good rows before its rejected ones. A message whose row has expired counts as new if it is rejected again.
