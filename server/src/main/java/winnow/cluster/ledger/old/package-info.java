/** The forms in which earlier releases wrote the ledger's snapshots. */
package winnow.cluster.ledger.old;
