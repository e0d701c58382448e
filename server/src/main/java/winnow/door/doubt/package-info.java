/**
 * What only a whole file shows to be in doubt: a line of totals, a point that could separate
 * thousands, and a last amount that was cut. {@code winnow load} and HTTP both judge by this code.
 */
package winnow.door.doubt;
