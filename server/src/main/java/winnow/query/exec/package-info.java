/** Runs a plan's operators on one node: joins, aggregation, sorting and limits. */
package winnow.query.exec;
