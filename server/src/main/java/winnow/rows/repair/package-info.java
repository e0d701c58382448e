/**
 * Keeps every extent at its number of sound copies, archives old segments and deletes what has
 * expired.
 */
package winnow.rows.repair;
