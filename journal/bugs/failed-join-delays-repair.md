# A newcomer that failed to start made one lost node pass for an outage

**Found by** a tester of c6ed313f (a model), on four nodes.

**How it showed.** After one failed join, a killed node still had its rows and key shards after 150 s. Without the join they had moved after 70 s.

**Cause.** `Absences` counted every member that is down and not retired, and more than F of those are an outage, which repair waits out for 30 times as long. `Acknowledgements` took the newcomer for a fault too.

**Fix.** Both ask `Cluster.missing`, which leaves out members that are still joining. A small cluster's restart still waits for such a member, which is a known issue.

**Test.** `AbsencesTest`.
