/** Rows that an operator keeps, in memory or spilled to disk. */
package winnow.query.exec.store;
