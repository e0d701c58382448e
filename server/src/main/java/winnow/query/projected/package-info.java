/** Finds the projections that can answer a query, reads them, and tells the learner of the rest. */
package winnow.query.projected;
