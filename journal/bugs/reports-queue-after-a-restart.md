# Open: reports queue for minutes after a large cluster restarts

**Found by** [the benchmark on 495 machines](../whole-cluster.md). After all nodes restarted, the queue of reports ended at 230 s.

**Cause.** Not confirmed. Caches were empty and code was not yet compiled. Reports were being answered and the queue ended unaided, which points to slowness and not to a stall.

**No fix was tried.**

**No test shows it.** It took thousands of readers on cold processes. The simulator has no cold code, and without a known cause a small test would only show that overload makes a queue.
