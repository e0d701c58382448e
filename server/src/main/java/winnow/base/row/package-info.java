/** Types, columns, batches of rows and coded errors. */
package winnow.base.row;
