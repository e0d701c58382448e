/**
 * Compares a file's lines with each other to find trailers and totals. Ordinary rows can look like
 * those by chance, so only {@code winnow load}, which a person can answer, refuses by this code.
 */
package winnow.tools.trailer;
