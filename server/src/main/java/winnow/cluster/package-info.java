/**
 * What all nodes agree on: the ledger's state and commands, and their replication. No row passes
 * through here.
 */
package winnow.cluster;
