/** Reads: SQL is parsed and planned here, and run on the holders of the rows. */
package winnow.query;
