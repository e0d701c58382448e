/** How a restarted voter shows that its log is current before it votes again. */
package winnow.cluster.raft.restart;
