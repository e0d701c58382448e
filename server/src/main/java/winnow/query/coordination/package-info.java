/**
 * One attempt at a query on its coordinator, and the ways in which it gets rows from other nodes.
 */
package winnow.query.coordination;
