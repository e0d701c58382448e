/** The window functions and their frames. */
package winnow.query.exec.window;
