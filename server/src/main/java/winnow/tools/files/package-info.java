/** Reads users' files as rows of a table, in each format. */
package winnow.tools.files;
