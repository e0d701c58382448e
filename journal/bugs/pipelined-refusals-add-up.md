# Without a majority, pipelined statements were refused 4 s apart

**Found by** two record testers (models).

**How it showed.** Two of three nodes were killed, and a client sent eight INSERTs without waiting. The last was refused after 32 s, where 15 s are promised. Nothing was lost.

**Cause.** A session runs its statements in turn, and each waited 4 s for a read of the ledger of its own. Writes behind a full pipeline likewise began their 8 s only once those before had ended.

**Fix.** `KnownOutage` remembers that a session has just waited in vain and that its node knows no leader. Queued statements that need the ledger then get `57P03` at once, before anything is sent.
That ends when a leader is known, or when the client has nothing queued. So a client that awaits each answer still waits 4 s for each, and does not spin.

**A wrong guess.** The first version counted only pipelined writes that failed. On three real nodes the next ones still took 8 s more, because the oldest had been numbered before the outage, and was acknowledged late.

**Cost.** If a failover takes so long that one statement is refused, those queued behind it are refused too, where some would have outlasted it.

**Tests.** `PipeliningTest.queuedStatementsWaitOnlyOnceForAMajority` and `writesBehindOneThatWaitedForALeader…`.
