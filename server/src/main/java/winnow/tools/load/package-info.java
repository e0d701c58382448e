/** The steps of {@code winnow load}: check the files through, then send their rows. */
package winnow.tools.load;
