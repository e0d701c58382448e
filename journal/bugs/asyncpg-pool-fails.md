# Every call through an asyncpg pool failed after it had committed

**Found by** the tester of the clients (a model). 0.6.0 has it.

**Cause.** The pool resets each connection with `pg_advisory_unlock_all()` and `UNLISTEN *`. Both were refused.

**Fix.** The function releases the session's locks, however often they were taken, and keeps those of the transaction. Like `pg_advisory_unlock`, it fails if one was lost. `UNLISTEN` does nothing, since `LISTEN` is refused.

**Cost.** None for a session without locks.

**Test.** `AdvisoryLocksTest.theResetOfAsyncpgsPool…` failed before.
