/**
 * Scans a table on the holders of its segments, so that their answers tile the plan exactly once.
 */
package winnow.query.read;
