/** The commands of {@code winnow}. */
package winnow.tools.cli;
