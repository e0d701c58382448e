/** Binds a parsed query to the catalog, and makes its plan. */
package winnow.query.sql;
