/** The logs and segments on this node's disk, and the calls that reach them. */
package winnow.rows.store;
