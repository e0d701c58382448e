/** The state that all nodes agree on, and the commands that change it. It does no I/O. */
package winnow.cluster.ledger;
