/** The planner's algebra, and the rules that reorder joins and push conditions down. */
package winnow.query.sql.rel;
