/** Raw rows: writing them to their holders, freezing logs into segments, and keeping every copy. */
package winnow.rows;
