/** Parses a query's text. */
package winnow.query.sql.syntax;
