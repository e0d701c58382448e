# `KafkaTest` failed on a state that it had just seen

**Found by** a full check on a busy machine.

**How it showed.** `messagesBehindAnOpenTransactionCountAsLag` failed after 1.7 s of its long patience, with no node naming the open transaction.

**Cause.** The helper `await` asked once more after it had got the expected answer, and asserted on that second one. A new subscription's partition changes hands as its consumers join, which probably lay between the two.

**Fix.** It asserts on the answer that ended the wait. Its patience and all expected values are unchanged.
