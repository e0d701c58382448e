/** The aggregate functions, as states that can be merged. */
package winnow.query.exec.aggregate;
