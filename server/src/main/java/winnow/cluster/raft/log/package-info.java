/** What a voter stores: entries, snapshots and marks, and how a damaged log is salvaged. */
package winnow.cluster.raft.log;
