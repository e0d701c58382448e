/**
 * The command line, and the files that it loads, exports and backs up. These are clients of a
 * cluster.
 */
package winnow.tools;
