/** Who this node is, and at which address it knows each member. */
package winnow.cluster.raft.membership;
