# A new node reset a test's first connection, once

**Found by** the full check, on a machine with over twice as much work as cores. **Open, and unexplained.**

**How it showed.** In `LaterBuildTest`, `winnow cluster up` reported a node of `256m` as serving. The first connection then got "Connection reset" in answer to its request for TLS.

**Attempts.** 31 further runs under load passed. The node's log had been deleted with the test's folder, which is now kept after a failure.

**Guesses.** The node ended, or another program on the machine ended it by a reused process id.
