/** The format of a segment: its columns, their encodings, and its totals. */
package winnow.rows.segment;
