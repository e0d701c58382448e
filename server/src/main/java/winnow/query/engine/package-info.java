/** Takes a query from its text to its rows, for the front doors. */
package winnow.query.engine;
