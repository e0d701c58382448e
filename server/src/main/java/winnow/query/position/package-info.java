/**
 * Refuses a query that follows a table from a position which expiry, a swap or a restore has
 * voided.
 */
package winnow.query.position;
