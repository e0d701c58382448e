/** Carries entries, proposals and reads between the voters and the other nodes. */
package winnow.cluster.raft.relay;
