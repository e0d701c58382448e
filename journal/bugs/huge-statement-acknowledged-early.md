# A huge statement could be acknowledged a minute before it was readable

**Found by** the fixer of stalls (a model), while comparing the promise about overload with the code.

**How it showed.** In the simulator, one node judged 16,000 keys a second, more than the manual asks for. A statement of 1.9 million keys was
acknowledged 59 s before it was readable.

**Cause.** An acknowledgement waits until few keys are left to judge, or until cold shards would have been done, after which a fault is assumed.
That time was cut off at 60 s.

**Fix.** It no longer is. The test is `BacklogTest.aStatementThatTakesMinutes…`.

**Cost.** If a fault stops the watermark just after such a statement was numbered, its acknowledgement waits a second for each 10,000 keys on a node,
and not at most a minute.

Shards that judge under 10,000 keys a second on a node have [an entry of their own](overload-delays-readable-rows.md).
