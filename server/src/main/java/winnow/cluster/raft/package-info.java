/** Replicates the ledger with Ratis, and decides who votes and who leads. */
package winnow.cluster.raft;
