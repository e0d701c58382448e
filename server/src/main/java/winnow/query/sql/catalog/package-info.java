/** How system tables give their rows to a plan. */
package winnow.query.sql.catalog;
