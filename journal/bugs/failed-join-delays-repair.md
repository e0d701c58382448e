# A newcomer that failed to start made one lost node pass for an outage

**Found by** a tester of c6ed313f (a model), on four nodes.

**How it showed.** After one failed join, a killed node still had its rows and key shards after 150 s. Without the join they had moved after 70 s.

**Cause.** `Absences` counted every member that is down and not retired, and more than F of those are an outage, which repair waits out for 30 times as long. `Acknowledgements` took the newcomer for a fault too.

**Fix.** Both ask `Cluster.missing`, which leaves out members that are still joining.
`Cluster` has since named all the sets, and code outside `cluster/` may not walk the whole map. Seven sizes had counted every member ever retired, among them the room for unjudged keys.

**Test.** `AbsencesTest`, `ImportsTest`.
