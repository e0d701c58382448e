/**
 * The rules by which both {@code winnow load} and HTTP doubt a line: a word for totals in its key,
 * and a last value that was cut.
 */
package winnow.door.doubt;
