# Without a majority, pipelined HTTP requests were refused 4 s apart

**Found by** a tester of the day's fixes (a model).

**How it showed.** With two of three nodes killed, six requests on one connection got 503 after 4, 8 and up to 24 s, where 15 s are promised.

**Cause.** Each request has a session of its own, and [`KnownOutage`](pipelined-refusals-add-up.md) ended with the session.

**Fix.** The connection hands it from one session to the next. It forgets it unless another request may have been sent before the answer.

**A wrong guess.** The first version asked only whether the node had stopped reading. Among six uploads of 2.4 MB, some still waited again, because it had just resumed.

**Cost.** Until a large body has arrived whole, the node cannot see whether a request follows. So for 2 s after such an upload's refusal, the connection's next request is also refused at once, if there is still no leader.

**Test.** `HttpTest.pipelinedRequestsWaitOnlyOnceForAMajority`, which failed without the fix.
