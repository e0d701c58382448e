# A stop was allowed that ended the writes of a node beyond a cut

**Found by** the tester of the operator's fixes (a model).

**How it showed.** Five nodes were in sites a, a, b, b and c, with a cut off from c. Asked in a, `--may-stop-node` let a node of b stop. Every write through c then failed.

**Cause.** A node that did not answer the asked one was taken for dead, so nobody checked what it needed.

**Fix.** Its needs count if it is up, is not restarting, and any node that answered reaches it.

**Test.** `ZoneHealthTest.aNodeThatOnlyOthersReachKeepsWhatItNeeds`.

**Cost.** That node's own vote and copies are unknown and count as none, so during a cut some harmless stops are refused.
