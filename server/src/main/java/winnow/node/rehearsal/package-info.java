/**
 * Drills, and a small private cluster inside the node's process, whose only use is to load and
 * compile the code of the data path before real rows come. They share no file, link or ledger with
 * the real one.
 */
package winnow.node.rehearsal;
