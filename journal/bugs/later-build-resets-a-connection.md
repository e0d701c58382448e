# A new node reset a test's first connection

**Found by** the full check, twice, on a machine with over twice as much work as cores.

**How it showed.** In `LaterBuildTest`, `winnow cluster up` reported a node as serving. The first connection then got "Connection reset".

**Wrong guesses.** The first failure left no log, and 31 further runs passed. Another program was suspected of ending the node by a reused process id. The test then kept its folder.

**Cause.** The stand-in for a later release calls a peer every 2 s, and divided by zero when it had none. That stopped the node, so the test passed only if it was done sooner. No release has that code.

**Fix.** A lone node calls nobody. The test is unchanged.
